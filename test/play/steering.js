// A viewer who is steered down and up again. run.js calls this in a page.

import { start } from "./viewings.js";

const SEGMENT = 4;

/**
 * Plays until it has fetched the top rung, then a lower one, and then the top again. It then watches both changes.
 * @param {string} name of the player
 * @param {string} url
 * @param {number} lines the source's height, which the top rung has whatever its name
 * @param {string} crowd the URL under which "come" fills the cluster, and "go" empties it
 */
export async function downAndUp(name, url, lines, crowd) {
  let fetched = { height: 0, index: 0 };
  new PerformanceObserver((list) => {
    for (const entry of list.getEntries()) {
      const path = entry.name.replace("/lite/", "/360p/"); // it has that height
      const [, height, index] = /(\d+)p\/(\d+)\.m4s/.exec(path) ?? [];
      if (height) fetched = { height: Number(height), index: Number(index) };
    }
  }).observe({ type: "resource" });
  const { video, until } = await start(name, url, 0);
  const settled = await until(() => video.currentTime > 15 && video.videoHeight === lines);
  const top = fetched.height;
  let stalls = 0;
  video.addEventListener("waiting", () => stalls++);

  await fetch(`${crowd}/come`, { mode: "no-cors" });
  const down = await until(() => fetched.height < top);
  const lower = fetched;
  const left = await until(() => fetched.index >= lower.index + 3);
  await fetch(`${crowd}/go`, { mode: "no-cors" });
  // hls.js buffers 60 MB, which is minutes of a low rung. It may fetch nothing until much of that has played.
  while (fetched.height !== top && fetched.index * SEGMENT > video.currentTime + 60 && video.currentTime < 400) {
    const from = video.currentTime;
    await until(() => fetched.height === top || video.currentTime > from + SEGMENT);
  }
  const up = await until(() => fetched.height === top);
  const result = { down: down - settled, up: up - left, lower: lower.height, stalls };

  for (const { height, index } of [lower, fetched]) {
    video.currentTime = index * SEGMENT - 1;
    await until(() => video.currentTime > index * SEGMENT + 1 && video.videoHeight === Math.min(height, lines));
  }
  return result;
}

/**
 * Gives the seconds until a title plays.
 * @param {string} name of the player
 * @param {string} url
 * @param {string} crowd as above. It leaves as the viewer comes, and its bookings lapse some seconds later.
 */
export async function waitAtTheDoor(name, url, crowd) {
  await fetch(`${crowd}/go`, { mode: "no-cors" });
  const { video, until } = await start(name, url, 0, true);
  return until(() => video.currentTime > 0.1);
}

/**
 * Plays several titles while nodes are killed and started again. Gives the position that each has reached.
 * @param {string} name of the player
 * @param {string[]} urls
 * @param {string} faults the URL under which "kill" ends some nodes, and "start" brings them back
 */
export async function outliveNodes(name, urls, faults) {
  /** @type {Awaited<ReturnType<typeof start>>[]} */
  const viewers = [];
  const allReach = (/** @type {number} */ seconds) =>
    Promise.all(viewers.map(({ video, until }) => until(() => video.currentTime > seconds)));
  for (const url of urls) {
    viewers.push(await start(name, url, 0, true));
    await allReach(2);
  }

  await fetch(`${faults}/kill`, { mode: "no-cors" });
  await allReach(25);
  await allReach(50);
  await fetch(`${faults}/start`, { mode: "no-cors" });
  await allReach(70);
  return viewers.map(({ video }) => video.currentTime);
}
