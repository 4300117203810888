// A viewer who changes rungs by hand. run.js calls this in a page.

import { start } from "./viewings.js";

/**
 * Goes to the lowest rung, to the highest and back, and then plays to the end. It gives the heights that it saw,
 * and fails if the player ever skips a gap.
 * @param {string} name
 * @param {string} url
 */
export async function switchBackAndForth(name, url) {
  const { video, until, switchTo } = await start(name, url, 0);
  await until(() => video.currentTime > 0);
  video.playbackRate = 4;
  const heights = [];
  for (const top of [false, true, false]) heights.push(await switchTo(top));
  await until(() => video.ended);
  const { played } = video;
  if (played.length > 1) throw new Error(`it skipped from ${played.end(0)} to ${played.start(1)} s`);
  return heights;
}
