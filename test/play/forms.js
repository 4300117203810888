// A viewer of a prepared ladder. run.js calls this in a page.

import { afterShakasPoll } from "./players.js";
import { start } from "./viewings.js";

/**
 * Makes the browser say that it can't decode a codec.
 * @param {string} codec
 */
function hide(codec) {
  const supports = MediaSource.isTypeSupported.bind(MediaSource);
  MediaSource.isTypeSupported = (type) => !type.includes(codec) && supports(type);
  const ask = navigator.mediaCapabilities.decodingInfo.bind(navigator.mediaCapabilities);
  navigator.mediaCapabilities.decodingInfo = async (asked) => {
    const answer = await ask(asked);
    return asked.video?.contentType.includes(codec) ? { ...answer, supported: false } : answer;
  };
}

/** Gives a list that fills with the buffers that a player makes. */
function watchBuffers() {
  /** @type {SourceBuffer[]} */
  const buffers = [];
  const add = MediaSource.prototype.addSourceBuffer;
  MediaSource.prototype.addSourceBuffer = function (type) {
    const buffer = add.call(this, type);
    buffers.push(buffer);
    return buffer;
  };
  return buffers;
}

/**
 * Gives a list that fills with the number that each shown picture carries, and the time at which it is shown.
 * @param {HTMLVideoElement} video
 */
function readPictures(video) {
  const bits = 12;
  const canvas = new OffscreenCanvas(3 * bits, 9).getContext("2d", { willReadFrequently: true });
  if (!canvas) throw new Error("no canvas");
  /** @type {{number: number, at: number}[]} */
  const pictures = [];
  const read = () => {
    const frame = new VideoFrame(video); // which keeps a picture and its time together, however late this runs
    canvas.drawImage(frame, 0, 0, 3 * bits, 9);
    const row = canvas.getImageData(0, 1, 3 * bits, 1).data;
    let number = 0;
    for (let bit = 0; bit < bits; bit++) number |= ((row[4 * (3 * bit + 1) + 1] ?? 0) >> 7) << bit;
    pictures.push({ number, at: frame.timestamp / 1e6 });
    frame.close();
    video.requestVideoFrameCallback(read);
  };
  video.requestVideoFrameCallback(read);
  return pictures;
}

/**
 * Resumes, seeks back to the start, goes to the lowest rung and then to the highest, and plays to the end.
 * @param {string} name of the player
 * @param {string} url
 * @param {string} lacked a codec that the device lacks, if any
 * @param {import("./players.js").Licence} licence
 */
export async function watchLadder(name, url, lacked, licence) {
  if (lacked) hide(lacked);
  const buffers = watchBuffers();
  const { video, until, switchTo } = await start(name, url, 9, false, licence);
  const pictures = licence.keys || licence.server ? [] : readPictures(video);
  await until(() => video.currentTime > 9.2);
  await afterShakasPoll();
  video.currentTime = 0;
  // While the next segment is missing, a switch in hls.js keeps all that is buffered beyond it.
  await until(() => !video.seeking && video.currentTime > 0.1 && video.buffered.length === 1);
  video.playbackRate = 4;
  const heights = [];
  for (const top of [false, true]) heights.push(await switchTo(top));
  await until(() => video.ended);
  const fetched = performance.getEntriesByType("resource").map(({ name }) => /\/\d+p-?(\w*)\/\d+\.m4s/.exec(name)?.[1]);
  return {
    heights,
    pictures,
    forms: [...new Set(fetched.filter((form) => form !== undefined))],
    buffered: Array.from({ length: video.buffered.length }, (_, i) => [video.buffered.start(i), video.buffered.end(i)]),
    offsets: buffers.map((buffer) => buffer.timestampOffset),
  };
}
