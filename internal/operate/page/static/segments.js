// The map of a title's segments: a close view that follows the playhead, and the whole title.

import { getJobs, getTitle, liveIdOf, poll, Refusal } from "./api.js";
import { nodesDown } from "./cluster.js";
import { keepUpWith, position, seek, sizeOf } from "./player.js";
import { stateOf } from "./status.js";
import { hideThumbnail, showThumbnail } from "./thumbnails.js";
import { clear, clock, colour, count, find, say } from "./view.js";

/** @typedef {"cold" | "saved" | "unreachable" | "queued" | "encoding"} State */

const REFRESH_MS = 200;
/** Where segments share a pixel, the later of these shows. @type {State[]} */
const STATES = ["cold", "saved", "unreachable", "queued", "encoding"];
const LABEL_WIDTH = 42;
/** Round numbers of seconds between the labels of a time axis. */
const LABEL_STEPS = [4, 20, 60, 120, 300, 600, 900, 1800, 3600, 7200, 21600, 86400];
const LABEL_SPACING = 70;
const AXIS_HEIGHT = 18;
const CELL_WIDTH = 20;
const CELLS_BEHIND = 6;

const near = find("near", HTMLCanvasElement);
const whole = find("whole", HTMLCanvasElement);
let id = "";
let liveId = "";
/** The title's ladder, highest first. @type {string[]} */
let ladder = [];
/** One row for each of its rungs. @type {State[][]} */
let rows = [];
let secondsEach = 4;

/** @param {string} chosen */
export function mapTitle(chosen) {
  [id, liveId] = [chosen, chosen];
  rows = [];
  say("playing", id);
  say("title-state", "");
  say("saved-share", "");
  draw();
}

export function watchSegments() {
  for (const canvas of [near, whole]) {
    canvas.addEventListener("click", ({ offsetX }) => {
      const { first, cell } = windowOf(canvas);
      const index = first + Math.floor((offsetX - LABEL_WIDTH) / cell);
      if (offsetX >= LABEL_WIDTH && index < segments()) seek((index + 0.1) * secondsEach);
    });
  }
  whole.addEventListener("pointermove", ({ offsetX, clientX }) => {
    const time = ((offsetX - LABEL_WIDTH) / windowOf(whole).cell) * secondsEach;
    if (time >= 0 && segments() > 0) showThumbnail(time, clientX, whole.getBoundingClientRect().top);
    else hideThumbnail();
  });
  whole.addEventListener("pointerleave", hideThumbnail);
  draw();
  poll(REFRESH_MS, refresh, (reason) => say("saved-share", reason, true));
}

async function refresh() {
  const asked = id;
  if (!asked) return;
  // Jobs are read first, so that one which ends in between shows as saved and not as cold.
  const { jobs } = await getJobs(liveId).catch(() => ({ jobs: [] }));
  const newest = await getTitle(asked, nodesDown()).catch((error) => {
    if (error instanceof Refusal && error.status === 404) return error;
    throw error;
  });
  if (asked !== id) return;
  if (newest instanceof Refusal) {
    mapTitle(id);
    say("title-state", newest.message, true);
    return keepUpWith(undefined);
  }
  const title = newest.live_revision ? await getTitle(liveIdOf(newest), nodesDown()) : newest;
  if (asked !== id) return;
  liveId = liveIdOf(newest);
  keepUpWith(title);

  const rungs = title.tracks.filter((track) => track.kind === "video" && !track.standby);
  ladder = rungs.map((track) => track.rendition).reverse();
  rows = ladder.map((name) => Array.from(title.saved[name] ?? "", (mark) => (mark === "1" ? "saved" : "cold")));
  for (const [line, name] of ladder.entries()) {
    for (const index of title.out_of_reach?.[name] ?? []) rows[line]?.splice(index, 1, "unreachable");
  }
  for (const job of jobs) {
    const row = rows[ladder.indexOf(job.rendition)];
    if (row?.[job.index] === "cold") row[job.index] = job.node ? "encoding" : "queued";
  }
  secondsEach = title.segment_duration;

  const all = rows.flat();
  const tally = (/** @type {State[]} */ ...states) => count(all.filter((state) => states.includes(state)).length);
  const reach = all.includes("unreachable") ? `, ${tally("unreachable")} of them out of reach` : "";
  const busy = `${tally("encoding")} encoding · ${tally("queued")} queued`;
  say("playing", newest.name || newest.id);
  const number = newest.revision > 1 ? `revision ${title.revision}, ` : "";
  const staging = newest.live_revision ? `; ${newest.revision} is staged` : "";
  say("title-state", `${number}${stateOf(title)}${staging}`, stateOf(title) !== "available");
  const forms = (title.prepared ?? []).filter(({ offered }) => offered).map(({ form }) => ` · prepared in ${form}`);
  const saved = `${tally("saved", "unreachable")} of ${count(all.length)} saved${reach}`;
  say("saved-share", `${saved} · ${busy}${forms.join("")}`, false);
  draw();
}

const segments = () => rows[0]?.length ?? 0;
const playhead = () => position() / secondsEach;

/**
 * The segments that a canvas shows, and the width of each.
 * @param {HTMLCanvasElement} canvas
 */
function windowOf(canvas) {
  const room = canvas.clientWidth - LABEL_WIDTH;
  const shown = Math.max(1, canvas === whole ? segments() : Math.floor(room / CELL_WIDTH));
  const first = Math.max(0, Math.min(Math.floor(playhead()) - CELLS_BEHIND, segments() - shown));
  return { first, shown, cell: room / shown };
}

function draw() {
  drawMap(near, 2);
  drawMap(whole, 0);
}

/**
 * @param {HTMLCanvasElement} canvas
 * @param {number} gap pixels between segments
 */
function drawMap(canvas, gap) {
  const { pen, width, height } = clear(canvas);
  const { first, shown, cell } = windowOf(canvas);
  const rowHeight = (height - AXIS_HEIGHT) / Math.max(1, ladder.length);
  const xOf = (/** @type {number} */ index) => LABEL_WIDTH + (index - first) * cell;
  const end = Math.min(first + shown, segments());

  for (const state of STATES) {
    pen.fillStyle = colour(state);
    rows.forEach((row, line) => {
      for (let index = first; index < end; index++) {
        if (row[index] !== state) continue;
        const [left, right] = [Math.round(xOf(index)), Math.round(xOf(index + 1))];
        pen.fillRect(left, line * rowHeight, Math.max(1, right - left - gap), rowHeight - Math.max(1, gap));
      }
    });
  }

  pen.fillStyle = colour("quiet");
  if (canvas === whole) pen.fillText("all", 0, (height - AXIS_HEIGHT) / 2);
  else for (const [line, name] of ladder.entries()) pen.fillText(sizeOf(name), 0, (line + 0.5) * rowHeight);
  const every = LABEL_STEPS.find((seconds) => (seconds / secondsEach) * cell >= LABEL_SPACING) ?? Infinity;
  for (let time = Math.ceil((first * secondsEach) / every) * every; time < end * secondsEach; time += every) {
    const x = xOf(time / secondsEach);
    if (x < width - LABEL_WIDTH) pen.fillText(clock(time), x, height - 8);
  }

  if (segments() === 0) return;
  pen.fillStyle = colour("text");
  pen.fillRect(xOf(playhead()) - 1, 0, 2, height - AXIS_HEIGHT + 2);
}
