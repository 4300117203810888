// Asks players for the pictures that they show while a viewer scrubs.

import { start } from "./viewings.js";

/**
 * Gives the number that a test picture shows in its top band, and the height that plays.
 * @param {string} name of the player
 * @param {string} url
 * @param {number} time seconds
 */
export async function scrub(name, url, time) {
  const { video, player, until } = await start(name, url, 0);
  await until(() => video.currentTime > 0.2);
  let settled = false;
  const thumbnail = player.thumbnail(time).finally(() => {
    settled = true;
  });
  await until(() => settled);
  const { picture, x, y, width, height } = await thumbnail;
  const bits = 12;
  const canvas = new OffscreenCanvas(3 * bits, 9).getContext("2d");
  canvas?.drawImage(picture, x, y, width, height, 0, 0, 3 * bits, 9);
  let frame = 0;
  for (let bit = 0; bit < bits; bit++) {
    const green = canvas?.getImageData(3 * bit + 1, 1, 1, 1).data[1] ?? 0;
    if (green > 128) frame += 2 ** bit;
  }
  return { frame, height: video.videoHeight };
}
