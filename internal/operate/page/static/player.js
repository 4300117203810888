// The player: which title, where in it, and what the viewer chose. All of that outlives a
// playback, which begins anew at each change of quality and after each failure.

import { Refusal, reasonOf, sign, signedIn, wordsOf } from "./api.js";
import { attach } from "./engines.js";
import { qualities, videoName, withoutTickets } from "./playlist.js";
import { useThumbnailsOf } from "./thumbnails.js";
import { find, say, wait } from "./view.js";

/** @import { Kind } from "./engines.js" */

const RETRY_MS = 2000;

/** It keeps the viewer's place and ladder through a change of quality. Another title ignores it. */
let ticket = "";

const video = find("video", HTMLVideoElement);
const quality = find("quality", HTMLSelectElement);
const menus = { sound: find("sound", HTMLSelectElement), subtitles: find("subtitles", HTMLSelectElement) };
const noMenus = find("no-menus", HTMLElement);

/** Ends with the present playback. */
let playback = new AbortController();
let title = "";
/** The name of the video to which the position belongs, or "" before one has opened. */
let playing = "";
/** The lines of the playlist to which the chosen tracks belong. */
let choices = "";
/** Whether the present playback has its playlist. */
let opened = false;
/** The video's own time and pause count only while it has a picture. Until then these stand. */
let kept = { time: 0, paused: false, loaded: false };
/** @type {Partial<Record<Kind, number>>} */
let chosen = {};
/** The rendition that the viewer chose, or "" to leave it to the player. */
let wanted = "";

quality.addEventListener("change", () => {
  wanted = quality.value;
  if (video.ended) video.addEventListener("seeking", () => load(), { signal: playback.signal, once: true });
  else if (title) load();
});

/**
 * Plays a title: from its start, or from where it was if it is the present one.
 * @param {string} id
 */
export function play(id) {
  const again = id === title && !video.ended;
  stop();
  kept = { time: again ? kept.time : 0, paused: false, loaded: false };
  if (id !== title) {
    [title, playing] = [id, ""];
    forgetTracks();
  }
  load();
}

/** Where the picture is, or will be once it has loaded, in seconds. */
export const position = () => (kept.loaded ? video.currentTime : kept.time);

/** @param {number} time seconds */
export function seek(time) {
  if (kept.loaded) {
    video.currentTime = time;
  } else {
    kept.time = time;
    load();
  }
}

/**
 * Ends a playback that the catalogue has overtaken, which would go on from its buffer and the browser's cache.
 * A revision that still has its video is no reason to, and neither is one that is only staged.
 * @param {import("./api.js").SavedTitle | undefined} now the title as it stands, if it exists
 */
export function keepUpWith(now) {
  const stillPlays = now?.state === "available" && (now.staged || now.tracks.some(({ id }) => id === playing));
  if (opened && !stillPlays) load();
}

function forgetTracks() {
  chosen = {};
  for (const element of [...Object.values(menus), quality, noMenus]) element.hidden = true;
}

function stop() {
  if (kept.loaded) kept = { time: video.currentTime, paused: video.error ? kept.paused : video.paused, loaded: false };
  opened = false;
  playback.abort();
  video.removeAttribute("src");
  video.load();
  video.currentTime = 0; // a position that was set before there was a picture outlasts the source
}

/** @param {boolean} [retry] leaves the reason for the last failure in view */
async function load(retry) {
  stop();
  playback = new AbortController();
  const { signal } = playback;
  if (!retry) say("start", "Starting…", false);
  const troubled = (/** @type {string} */ words) => say("start", words && `Can't play: ${words.trim()}`, words !== "");
  const failed = (/** @type {string} */ words) => {
    troubled(words);
    setTimeout(() => signal.aborted || load(true), RETRY_MS);
  };
  follow(signal);
  try {
    const path = signedIn() ? `.${(await sign(title)).path}` : `titles/${encodeURIComponent(title)}/master.m3u8`;
    signal.throwIfAborted();
    useThumbnailsOf(path);
    const response = await fetch(`${path}?v=${ticket}`, { signal });
    if (!response.ok) throw new Refusal(response.status, await wordsOf(response));
    const playlist = await response.text();
    ticket = /\?v=([\w-]+)/.exec(playlist)?.[1] ?? "";
    const where = { video, url: new URL(`?v=${ticket}`, response.url).href, playlist };
    signal.throwIfAborted();
    if (where.playlist.includes("\n#EXT-X-SESSION-KEY:"))
      return troubled("it is protected, and this page has no licence");
    open(where.url, where.playlist);
    const hasMenus = await attach({
      ...where,
      quality: quality.value,
      sound: chosen.sound,
      from: kept.time,
      signal,
      troubled,
      failed,
      offer,
    });
    [quality.hidden, noMenus.hidden] = [!hasMenus, hasMenus];
    if (!kept.paused) video.play().catch(() => {}); // if autoplay is off, the viewer presses play
  } catch (error) {
    if (signal.aborted) return;
    // Only signing in mends a 403, and that plays the title again.
    (error instanceof Refusal && error.status === 403 ? troubled : failed)(reasonOf(error));
  }
}

/**
 * Takes in a multivariant playlist. Other video plays from its start.
 * @param {string} url
 * @param {string} playlist
 */
function open(url, playlist) {
  const name = videoName(url, playlist);
  const listedChoices = withoutTickets(playlist.match(/^#EXT-X-MEDIA:.*$/gm)?.join() ?? "");
  const isOther = playing !== "" && name !== playing;
  if (isOther) kept.time = 0;
  if (isOther || listedChoices !== choices) forgetTracks();
  [playing, choices, opened] = [name, listedChoices, true];
  const options = qualities(playlist).map(({ label, rendition }) => new Option(label, rendition));
  quality.replaceChildren(new Option("Auto", ""), ...options);
  quality.value = options.some(({ value }) => value === wanted) ? wanted : "";
}

/**
 * Fills the menu of sound or subtitles, and restores the viewer's choice.
 * @type {import("./engines.js").Order["offer"]}
 */
function offer(kind, names, current, choose) {
  const menu = menus[kind];
  const options = names.map((name, track) => new Option(kind === "sound" ? name : `${name} subtitles`, String(track)));
  if (kind === "subtitles") options.unshift(new Option("No subtitles", "-1"));
  menu.replaceChildren(...options);
  menu.hidden = options.length < 2;
  const track = chosen[kind] ?? current;
  menu.value = String(track);
  if (track !== current) choose(track);
  const { signal } = playback;
  menu.onchange = () => {
    chosen[kind] = Number(menu.value);
    if (!signal.aborted) choose(Number(menu.value));
  };
}

/**
 * Follows a playback, and reports how long its start, and each later seek, took to show a picture.
 * @param {AbortSignal} signal
 */
function follow(signal) {
  let began = performance.now();
  const elapsed = () => wait((performance.now() - began) / 1000);
  const on = (/** @type {string} */ event, /** @type {() => void} */ handle) =>
    video.addEventListener(event, handle, { signal });
  on("loadeddata", () => {
    if (!kept.loaded) say("start", `First picture after ${elapsed()}.`, false);
    kept.loaded = true;
  });
  on("seeking", () => {
    if (kept.loaded) began = performance.now();
  });
  on("seeked", () => kept.loaded && say("start", `Picture after a seek in ${elapsed()}.`, false));
  on("play", () => {
    kept.paused = false;
  });
  on("pause", () => {
    if (!video.error) kept.paused = true; // a browser pauses when it fails
  });
}
