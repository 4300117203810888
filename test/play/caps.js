// Players of a title whose playlist lists a pathway for each cap. run.js calls these in a page.

import { textOn } from "./subtitles.js";
import { start } from "./viewings.js";

/**
 * Plays in a bare video element, which knows no pathways, until the picture has some height.
 * @param {string} url
 * @param {number} height
 */
export async function playNatively(url, height) {
  const video = document.body.appendChild(Object.assign(document.createElement("video"), { src: url, width: 1920 }));
  await video.play();
  while (video.videoHeight !== height && !video.ended) await new Promise((wake) => setTimeout(wake, 50));
  return video.videoHeight;
}

/**
 * Watches with subtitles under one cap after another. For each it gives the heights in the player's menu, once the
 * picture has the expected height and the subtitles show.
 * @param {string} name of the player
 * @param {string} url
 * @param {{Cap: string, Height: number}[]} steps
 */
export async function followCaps(name, url, steps) {
  const { video, player, until } = await start(name, url, 0);
  const polls = () => performance.getEntriesByType("resource").filter((e) => e.name.includes("steering.json")).length;
  await until(() => video.currentTime > 0.2);
  player.read("de");
  const menus = [];
  for (const [i, { Cap, Height }] of steps.entries()) {
    await fetch(new URL(`/cap?top=${Cap}`, url), { mode: "no-cors" });
    performance.clearResourceTimings();
    await until(() => polls() >= 2); // the first may have been on its way
    const beyondTheBuffer = 700 * (i + 1);
    video.currentTime = beyondTheBuffer;
    await until(() => !video.seeking && video.videoHeight === Height && textOn(video) === "Hallo");
    menus.push(player.heights());
  }
  return menus;
}
