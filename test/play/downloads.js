// Players that play on, and Shaka saving a title for offline viewing beside them.

import { library } from "./players.js";
import { start } from "./viewings.js";

/** @param {number} seconds */
const sleep = (seconds) => new Promise((wake) => setTimeout(wake, 1000 * seconds));

/**
 * Plays for a while. A stall is time with an empty buffer, so that a slow decoder causes none.
 * @param {string} name of the player
 * @param {string} url
 * @param {number} seconds
 */
export async function playOn(name, url, seconds) {
  const { video, until } = await start(name, url, 0, true);
  const began = await until(() => video.currentTime > 0);
  let stalled = 0;
  let lowest = Infinity;
  for (let now = began; now < began + seconds; ) {
    await sleep(0.05);
    const before = now;
    now = await until(() => true); // fails on any error of the player
    const ranges = video.buffered;
    if (ranges.length === 0 || ranges.end(ranges.length - 1) - video.currentTime < 0.2) stalled += now - before;
    lowest = Math.min(lowest, video.videoHeight);
  }
  return { began, stalled, played: video.currentTime, lowest, last: video.videoHeight };
}

/**
 * Saves the best rung for a while, at Shaka's default settings.
 * @param {string} url
 * @param {number} seconds
 */
export async function save(url, seconds) {
  const shaka = await library("shaka-player/dist/shaka-player.compiled.js", "shaka");
  const storage = new shaka.offline.Storage();
  storage.configure("offline.trackSelectionCallback", (/** @type {{height: number}[]} */ tracks) =>
    tracks.sort((a, b) => b.height - a.height).slice(0, 1),
  );
  let segments = 0;
  storage.getNetworkingEngine().registerResponseFilter((/** @type {number} */ type) => {
    if (type === shaka.net.NetworkingEngine.RequestType.SEGMENT) segments++;
  });
  const failure = storage.store(url).promise.then(
    () => "",
    (/** @type {unknown} */ error) => JSON.stringify(error),
  );
  return { failure: await Promise.race([failure, sleep(seconds).then(() => "")]), segments };
}
