import Hls from "hls.js";
import { strictHls } from "./players.js";

/** @typedef {{time: number, height: number, frames: number, audioBytes: number}} Moment */

/**
 * Plays a title as a viewer would: it starts, seeks, switches rendition and watches to the end.
 * A refusal, or any error of the decoder or from strictHls, rejects the promise, even if the player would recover.
 * @param {string} url the multivariant playlist
 * @param {number} seekTo seconds
 * @returns {Promise<Record<string, Moment>>}
 */
export async function watch(url, seekTo) {
  const video = document.body.appendChild(document.createElement("video"));
  /** @type {Error | undefined} */
  let failure;
  const config = { autoStartLoad: false, maxBufferLength: 4, maxMaxBufferLength: 4 };
  const hls = strictHls(Hls, config, video, (why) => {
    failure = new Error(`hls.js: ${why}`);
  });
  hls.on(Hls.Events.ERROR, (_, { details, response }) => {
    if (response?.code === 503) failure = new Error(`hls.js: ${details}: a segment was refused`);
  });
  video.addEventListener("error", () => {
    failure = new Error(`decoder: ${video.error?.message}`);
  });

  /**
   * @param {string} what
   * @param {() => boolean} holds
   * @returns {Promise<Moment>}
   */
  async function until(what, holds) {
    const giveUp = Date.now() + 45_000;
    while (!failure && !holds()) {
      if (Date.now() > giveUp) throw new Error(`gave up at ${video.currentTime} s, waiting until ${what}`);
      await new Promise((wake) => setTimeout(wake, 20));
    }
    if (failure) throw failure;
    return {
      time: video.currentTime,
      height: video.videoHeight,
      frames: video.getVideoPlaybackQuality().totalVideoFrames,
      audioBytes: Reflect.get(video, "webkitAudioDecodedByteCount"),
    };
  }

  /** @param {number} height */
  const level = (height) => hls.levels.findLastIndex((l) => l.height === height);

  hls.attachMedia(video);
  hls.loadSource(url);
  await until("the playlist is read", () => hls.levels.length > 0);
  hls.startLevel = hls.loadLevel = level(360);
  hls.startLoad();
  void video.play();
  const started = await until("a join has played", () => video.currentTime > 4.5);
  video.currentTime = seekTo;
  const sought = await until("it plays after the seek", () => !video.seeking && video.currentTime > seekTo + 0.5);
  hls.currentLevel = level(1080);
  const switched = await until("it plays 1080p", () => video.videoHeight === 1080);
  const ended = await until("it ends", () => video.ended);
  return { started, sought, switched, ended };
}
