// The thumbnail that follows the pointer along the map of the whole title.

import { clock, find } from "./view.js";

/** @typedef {{ end: number, sheet: string, x: number, y: number, width: number, height: number }} Cue */

const box = find("thumbnail", HTMLElement);
/** The URL of the title's thumbnails.vtt. It is fetched when the first thumbnail is wanted. */
let listURL = "";
/** @type {Promise<Cue[]> | undefined} */
let cues;
/** Counts the pointer's moves, so that only the last one shows. */
let moves = 0;

/** @param {string} master the path of the title's multivariant playlist */
export function useThumbnailsOf(master) {
  listURL = master.replace(/master\.m3u8$/, "thumbnails.vtt");
  cues = undefined;
}

/**
 * @param {number} time seconds
 * @param {number} x where the pointer is in the window
 * @param {number} y the top of the map
 */
export async function showThumbnail(time, x, y) {
  const move = ++moves;
  cues ??= fetchCues(listURL).catch(() => []);
  const cue = (await cues).find(({ end }) => time < end);
  if (move !== moves) return;
  box.hidden = !cue;
  if (!cue) return;
  box.textContent = clock(time);
  Object.assign(box.style, {
    width: `${cue.width}px`,
    height: `${cue.height}px`,
    left: `${Math.max(0, Math.min(x - cue.width / 2, innerWidth - cue.width))}px`,
    top: `${y - cue.height - 6}px`,
    backgroundImage: `url("${cue.sheet}")`,
    backgroundPosition: `${-cue.x}px ${-cue.y}px`,
  });
}

export function hideThumbnail() {
  moves++;
  box.hidden = true;
}

/** @type {(url: string) => Promise<Cue[]>} */
async function fetchCues(url) {
  const response = await fetch(url);
  const matches = (await response.text()).matchAll(/--> (\d+):(\d+):([\d.]+)\n(.*)#xywh=(\d+),(\d+),(\d+),(\d+)/g);
  return Array.from(matches, (match) => {
    const [, hours = 0, minutes = 0, seconds = 0, , x = 0, y = 0, width = 0, height = 0] = match.map(Number);
    const sheet = new URL(match[4] ?? "", response.url).href;
    return { end: 3600 * hours + 60 * minutes + seconds, sheet, x, y, width, height };
  });
}
