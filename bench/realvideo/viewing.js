import { players } from "../../test/play/players.js";

/** A viewing with no picture after this many seconds counts as having taken that long. */
const patience = 20;

/** @param {number} seconds */
const sleep = (seconds) => new Promise((resolve) => setTimeout(resolve, seconds * 1000));

/**
 * Opens a title in a player at its default settings, and watches it for some seconds after its first picture.
 * @param {{player: string, url: string, from: number, for: number}} viewing
 */
export async function view(viewing) {
  const open = await players[viewing.player]?.();
  const video = document.body.appendChild(document.createElement("video"));
  video.autoplay = true;
  await sleep(0.1); // for the new page's processes to start

  const began = performance.now();
  const elapsed = () => Math.round(performance.now() - began) / 1000;
  const seen = { picture: patience, stalled: 0, settled: 0, height: 0 };
  const firstPicture = new Promise((resolve) => {
    let lastFrame = 0;
    /** @type {VideoFrameRequestCallback} */
    const onFrame = (_now, { height, mediaTime }) => {
      video.requestVideoFrameCallback(onFrame);
      if (mediaTime < viewing.from - 0.5) return;
      const now = elapsed();
      const shortestStall = 0.2;
      if (lastFrame > 0 && now - lastFrame > shortestStall) seen.stalled += now - lastFrame;
      if (height !== seen.height) Object.assign(seen, { height, settled: now });
      seen.picture = Math.min(seen.picture, now);
      lastFrame = now;
      resolve(undefined);
    };
    video.requestVideoFrameCallback(onFrame);
  });
  const ignore = () => {}; // an error shows as a late picture
  open?.(video, viewing.url, viewing.from, ignore, true, {}).catch(ignore);
  await Promise.race([firstPicture, sleep(patience)]);
  await sleep(viewing.for);
  return seen;
}
