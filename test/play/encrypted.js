// Plays protected titles with ClearKey, the one key system that Chromium has without a licence.

import { start } from "./viewings.js";

/**
 * Starts, seeks and plays on, and gives what was decoded.
 * @param {string} name of the player
 * @param {string} url
 * @param {import("./players.js").Licence} licence
 * @param {number} height that the player must reach
 */
export async function watch(name, url, licence, height) {
  const { video, until } = await start(name, url, 0, false, licence);
  await until(() => video.currentTime > 1);
  video.currentTime = video.duration - 5;
  await until(() => video.currentTime > video.duration - 3.5 && video.videoHeight === height);
  return {
    frames: video.getVideoPlaybackQuality().totalVideoFrames,
    audioBytes: Reflect.get(video, "webkitAudioDecodedByteCount"),
    hasKeys: video.mediaKeys !== null,
  };
}
