// The chosen title's details.

import { getUsage, poll, signedIn } from "./api.js";
import { ago, bytes, clock, find, make } from "./view.js";

/** Each refresh asks every node for the title's last play. */
const REFRESH_MS = 5000;

const list = find("details", HTMLDListElement);
let id = "";

export const watchDetails = () => poll(REFRESH_MS, refresh, () => {}); // the other cards say what is wrong

/** @param {string} chosen */
export function describeTitle(chosen) {
  if (chosen !== id) list.replaceChildren();
  id = chosen;
  if (signedIn()) refresh().catch(() => {});
}

async function refresh() {
  const asked = id;
  if (!asked) return;
  const title = await getUsage(asked).catch((error) => {
    if (error.status !== 404) throw error;
  });
  if (asked !== id) return;
  const rows = Object.entries(title ? factsOf(title) : {}).filter(([, value]) => value);
  // Left alone, the text can be selected and copied.
  if (list.textContent === rows.flat().join("")) return;
  list.replaceChildren(...rows.flatMap(([name, value]) => [make("dt", "", name), make("dd", "", value)]));
}

/**
 * @param {import("./api.js").UsedTitle} title
 * @returns {Record<string, string>}
 */
function factsOf({ usage, ...title }) {
  const date = (text = "") => text && new Date(text).toLocaleString([], { dateStyle: "medium", timeStyle: "short" });
  const tracks = title.tracks.filter((track) => !track.standby);
  return {
    Id: title.id,
    Length: clock(title.duration),
    Source: title.source ?? "none: it is a stand-in",
    Profile: title.profile ?? "",
    Tracks: tracks.map(({ rendition, language }) => (language ? `${rendition} (${language})` : rendition)).join(", "),
    From: date(title.available_from),
    Until: date(title.available_until),
    Protection: title.protected ? "encrypted" : "",
    "On the disks": bytes(usage.disk_bytes),
    "In the archive": usage.archive_bytes > 0 ? bytes(usage.archive_bytes) : "",
    "Last play": usage.last_played ? ago((Date.now() - Date.parse(usage.last_played)) / 1000) : "none known",
  };
}
