// What viewers do with a player. run.js calls one of these in a page.

import { players } from "./players.js";

/**
 * Starts a title. Any error of the player or of the decoder ends the next wait, even one that they would recover from.
 * @param {string} name of the player
 * @param {string} url
 * @param {number} from seconds
 * @param {boolean} slow its first encode takes longer than a start may
 * @param {import("./players.js").Licence} licence
 */
export async function start(name, url, from, slow = false, licence = {}) {
  const open = await players[name]?.();
  if (!open) throw new Error(`no player ${name}`);
  const video = document.body.appendChild(Object.assign(document.createElement("video"), { autoplay: true }));
  /** @type {unknown} */
  let failure;
  video.addEventListener("error", () => {
    failure = video.error?.message;
  });
  const began = performance.now();
  const elapsed = () => (performance.now() - began) / 1000;
  /** @type {Promise<number>} */
  const picture = new Promise((resolve) => video.requestVideoFrameCallback(() => resolve(elapsed())));
  const fail = (/** @type {unknown} */ why) => {
    failure = why;
  };
  const player = await open(video, url, from, fail, slow, licence);

  /**
   * Gives the seconds since the start at which something came true.
   * @param {() => boolean} holds
   */
  async function until(holds) {
    for (const giveUp = elapsed() + 45; !failure && !holds(); await new Promise((wake) => setTimeout(wake, 20))) {
      if (elapsed() > giveUp) failure = `gave up at ${video.currentTime} s and ${video.videoHeight}p`;
    }
    if (failure) throw new Error(`${name}, until ${holds}: ${failure}`);
    return elapsed();
  }

  /**
   * Chooses the highest or the lowest rung, and gives its height once a later segment plays in it. The segment on the
   * screen may have that height already, and a second choice at once makes hls.js lose track of its buffer.
   * @param {boolean} top
   */
  async function switchTo(top) {
    const [aSegmentLater, height] = [video.currentTime + 4, player.keepTo(top)];
    await until(() => video.currentTime > aSegmentLater && video.videoHeight === height);
    return height;
  }
  return { video, player, until, switchTo, picture, began };
}

/**
 * Gives a function that tells the pitch of what a video plays, to the nearest 100 Hz.
 * @param {HTMLVideoElement} video
 */
function listen(video) {
  const audio = new AudioContext();
  const analyser = new AnalyserNode(audio, { smoothingTimeConstant: 0 });
  audio.createMediaElementSource(video).connect(analyser).connect(audio.destination);
  const levels = new Float32Array(analyser.frequencyBinCount);
  return () => {
    analyser.getFloatFrequencyData(levels);
    return 100 * Math.round((levels.indexOf(Math.max(...levels)) * audio.sampleRate) / analyser.fftSize / 100);
  };
}

/**
 * Plays a film whose English is a tone of 400 Hz and whose French one of 1,000 Hz. Its subtitles name
 * their language and their second.
 * @param {string} name
 * @param {string} url
 */
export async function changeTracks(name, url) {
  const { video, player, until } = await start(name, url, 0);
  const pitch = listen(video);
  const cues = () =>
    [...video.textTracks].flatMap((track) => (track.mode === "showing" ? [...(track.activeCues ?? [])] : []));
  const text = () => cues().map((cue) => (cue instanceof VTTCue ? cue.getCueAsHTML().textContent : ""));
  const inStep = (/** @type {string} */ words) => text().join() === `${words} ${Math.floor(video.currentTime)}`;

  await until(() => video.currentTime > 1 && pitch() === 400);
  player.read("en");
  await until(() => inStep("Second"));
  video.currentTime = 21;
  await until(() => !video.seeking && video.currentTime > 21.5 && pitch() === 400 && inStep("Second"));
  player.hear("fr");
  player.read("fr");
  await until(() => pitch() === 1000 && inStep("Déjà & à"));
  video.currentTime = video.duration - 2;
  await until(() => video.ended);
  return video.duration;
}

/**
 * Plays a film like that of changeTracks, whose English has 5.1 too. It lists the tracks of sound that the
 * player had fetched before the viewer chose 5.1, and those that it fetched after a seek with that choice.
 * @param {string} name
 * @param {string} url
 * @param {import("./players.js").Licence} licence
 */
export async function chooseSurround(name, url, licence) {
  const { video, player, until } = await start(name, url, 0, false, licence);
  const pitch = listen(video);
  const fetched = () => {
    const names = performance
      .getEntriesByType("resource")
      .map((entry) => /audio\d+(?=.\d+\.m4s)/.exec(entry.name)?.[0]);
    return [...new Set(names.filter(Boolean))];
  };

  await until(() => video.currentTime > 4.5 && pitch() === 400);
  const unasked = fetched();
  player.surround();
  await until(() => fetched().length > unasked.length);
  performance.clearResourceTimings();
  video.currentTime = 30;
  await until(() => !video.seeking && video.currentTime > 30.5 && pitch() === 400);
  const chosen = fetched();
  player.hear("fr");
  await until(() => pitch() === 1000);
  return { unasked, chosen };
}

/**
 * Plays until 1080p has lasted for 12 s, and says when the first picture came and when that run began.
 * @param {string} name
 * @param {string} url
 * @param {number} from
 */
export async function climb(name, url, from) {
  const { video, until, picture, began } = await start(name, url, from);
  await until(() => video.readyState >= video.HAVE_CURRENT_DATA);
  let settled = 0;
  do {
    settled = await until(() => video.videoHeight === 1080);
    const end = video.currentTime + 12;
    await until(() => video.videoHeight !== 1080 || video.currentTime >= end);
  } while (video.videoHeight !== 1080);
  const asked = performance.getEntriesByType("resource").filter((entry) => entry.name.includes(".m4s"));
  const requests = asked.map(
    ({ name, startTime, duration }) =>
      `${name.split("/").slice(-2).join("/")} ${Math.round(startTime - began)}+${Math.round(duration)} ms`,
  );
  return { picture: await picture, settled, requests: requests.slice(0, 16) };
}

/**
 * Plays a title whose first encode is slow to its end, and gives the number of frames that were decoded.
 * @param {string} name
 * @param {string} url
 */
export async function waitForOpening(name, url) {
  const { video, until } = await start(name, url, 0, true);
  await until(() => video.ended);
  return video.getVideoPlaybackQuality().totalVideoFrames;
}
