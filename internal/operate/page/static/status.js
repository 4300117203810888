// The line under the player. It is worked out afresh from what the video is doing, so it can't contradict the picture.

import { find, say } from "./view.js";

const video = find("video", HTMLVideoElement);

const known = {
  /** How the last start or seek went. */
  progress: "",
  /** Why the player gets no more for now, in the node's words. */
  trouble: "",
  /** Why the title does not play, as the catalogue knows. A viewer is never told, so the node's words lack this. */
  closed: "",
  /** How the picture falls short of what the viewer chose or the title has. */
  shortfall: "",
};

for (const event of ["waiting", "playing", "pause", "canplay", "emptied"]) video.addEventListener(event, show);

/** @param {Partial<typeof known>} news */
export function report(news) {
  Object.assign(known, news);
  show();
}

function show() {
  const hasMore = video.readyState >= video.HAVE_FUTURE_DATA;
  if (known.trouble) {
    const opening = hasMore ? "Only what is buffered will play" : "Can't play";
    return say("start", `${opening}: ${known.closed || known.trouble.trim()}`, true);
  }
  const stalled = !hasMore && !video.paused && video.played.length > 0;
  const progress = stalled ? "Waiting for the next segment…" : known.progress;
  say("start", `${progress} ${known.shortfall}`.trim(), false);
}

/**
 * Whether viewers get a revision, in one word.
 * @param {import("./api.js").Title} revision
 */
export const stateOf = ({ state, staged }) => (staged && state === "available" ? "staged" : state);

/** @param {import("./api.js").Title | undefined} title */
export function whyClosed(title) {
  const date = (text = "") => new Date(text).toLocaleString([], { dateStyle: "medium", timeStyle: "short" });
  switch (title?.state) {
    case "withdrawn":
      return "it is withdrawn";
    case "embargoed":
      return `it is under embargo until ${date(title.available_from)}`;
    case "expired":
      return `it expired on ${date(title.available_until)}`;
    default:
      return title?.staged ? "it is staged, and has never aired" : "";
  }
}
