// The player: which title, where in it, and what the viewer chose. All of that outlives a
// playback, which begins anew at each change of quality and after each failure.

import { Refusal, reasonOf, sign, signedIn, wordsOf } from "./api.js";
import { attach, RETRY_MS } from "./engine.js";
import { isProtected, licenceServersFor } from "./licence.js";
import { otherNames, qualities, videoNames, withoutTickets } from "./playlist.js";
import { report, whyClosed } from "./status.js";
import { useThumbnailsOf } from "./thumbnails.js";
import { find, wait } from "./view.js";

/** @import { Kind } from "./engine.js" */

/** It keeps the viewer's place and ladder when the title is opened again. Another title ignores it. */
let ticket = "";

const video = find("video", HTMLVideoElement);
const quality = find("quality", HTMLSelectElement);
const menus = { sound: find("sound", HTMLSelectElement), subtitles: find("subtitles", HTMLSelectElement) };

/** Ends with the present playback. */
let playback = new AbortController();
let title = "";
/** The names of the video to which the position belongs, by rendition. @type {Map<string, string>} */
let playing = new Map();
/** The names of all the tracks in the playlist. @type {string[]} */
let offered = [];
/** Whether the playlist has keys. */
let encrypted = false;
/** The title's keys, as the catalogue last listed them. @type {string | undefined} */
let keys;
/** What the viewer was admitted to. A change of quality keeps it. @type {{ url: string, playlist: string } | undefined} */
let admitted;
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
  admitted = undefined;
  if (id !== title) {
    [title, playing, keys] = [id, new Map(), undefined];
    report({ closed: "" });
    forgetTracks();
  }
  load();
}

/** Where the picture is, or will be once it has loaded, in seconds. */
export const position = () => (kept.loaded ? video.currentTime : kept.time);

/**
 * A rendition's size as the menu has it, which for a small source is less than its name says.
 * @param {string} rendition
 */
export const sizeOf = (rendition) =>
  [...quality.options].find(({ value }) => value === rendition && !quality.hidden)?.text.split(",")[0] ?? rendition;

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
 * A new revision that still has all of its tracks is no reason to.
 * @param {import("./api.js").SavedTitle | undefined} now the live revision, if the title exists
 */
export function keepUpWith(now) {
  report({ closed: whyClosed(now) });
  const hasItsTracks = offered.every((name) => now?.tracks.some(({ id }) => id === name));
  const keysNow = JSON.stringify(now?.keys ?? []);
  const hasItsKeys = Boolean(now?.protected) === encrypted && keysNow === (keys ?? keysNow);
  keys = keysNow;
  const stillPlays = now?.state === "available" && hasItsKeys && hasItsTracks;
  if (opened && !stillPlays) {
    admitted = undefined;
    load();
  }
}

function forgetTracks() {
  chosen = {};
  for (const element of [...Object.values(menus), quality]) element.hidden = true;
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
  if (!retry) report({ progress: "Starting…", trouble: "", shortfall: "" });
  const troubled = (/** @type {string} */ trouble) => report({ trouble });
  const failed = (/** @type {string} */ words) => {
    troubled(words);
    admitted = undefined;
    setTimeout(() => signal.aborted || load(true), RETRY_MS);
  };
  follow(signal);
  try {
    const { url, playlist } = admitted ?? (await askForAdmission(signal));
    signal.throwIfAborted();
    admitted = { url, playlist };
    const licensers = isProtected(playlist) ? await licenceServersFor(playlist) : undefined;
    signal.throwIfAborted();
    open(url, playlist);
    const shows = (/** @type {string} */ rendition) => report({ shortfall: shortfallOf(url, rendition) });
    const choice = { quality: quality.value, sound: chosen.sound, from: kept.time };
    attach({ video, url, playlist, licensers, ...choice, signal, troubled, failed, shows, offer });
    quality.hidden = false;
    if (!kept.paused) video.play().catch(() => {}); // if autoplay is off, the viewer presses play
  } catch (error) {
    if (signal.aborted) return;
    // Only signing in mends a 403, and that plays the title again.
    (error instanceof Refusal && error.status === 403 ? troubled : failed)(reasonOf(error));
  }
}

/** @param {AbortSignal} signal */
async function askForAdmission(signal) {
  const path = signedIn() ? `.${(await sign(title)).path}` : `titles/${encodeURIComponent(title)}/master.m3u8`;
  signal.throwIfAborted();
  useThumbnailsOf(path);
  const response = await fetch(`${path}?v=${ticket}`, { signal });
  if (!response.ok) throw new Refusal(response.status, await wordsOf(response));
  const playlist = await response.text();
  ticket = /\?v=([\w-]+)/.exec(playlist)?.[1] ?? "";
  return { url: response.url, playlist };
}

/**
 * Says so if the cluster gives the viewer less than it would with slots to spare.
 * @param {string} url of the multivariant playlist, which has another name if its ladder is short
 * @param {string} rendition that is on the screen
 */
function shortfallOf(url, rendition) {
  const isShort = !new URL(url).pathname.endsWith("/master.m3u8");
  const asked = isShort ? wanted : quality.value;
  if (asked && rendition !== asked) return `Slots are short, so ${rendition} plays in place of ${asked}.`;
  return isShort ? "Slots are short, so the higher qualities are not offered." : "";
}

/**
 * Takes in a multivariant playlist. Other video plays from its start.
 * @param {string} url
 * @param {string} playlist
 */
function open(url, playlist) {
  const names = videoNames(url, playlist);
  const listedChoices = withoutTickets(playlist.match(/^#EXT-X-MEDIA:.*$/gm)?.join() ?? "");
  const isOther = [...names].some(([rendition, name]) => playing.has(rendition) && playing.get(rendition) !== name);
  if (isOther) kept.time = 0;
  if (isOther || listedChoices !== choices) forgetTracks();
  [playing, choices, opened] = [names, listedChoices, true];
  encrypted = isProtected(playlist);
  offered = [...names.values(), ...otherNames(url, playlist)];
  const options = qualities(playlist).map(({ label, rendition }) => new Option(label, rendition));
  quality.replaceChildren(new Option("Auto", ""), ...options);
  quality.value = options.some(({ value }) => value === wanted) ? wanted : "";
}

/**
 * Fills the menu of sound or subtitles, and restores the viewer's choice.
 * @type {import("./engine.js").Order["offer"]}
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
  let seeking = false;
  const elapsed = () => wait((performance.now() - began) / 1000);
  const on = (/** @type {string} */ event, /** @type {() => void} */ handle) =>
    video.addEventListener(event, handle, { signal });
  on("loadeddata", () => {
    if (!kept.loaded) report({ progress: `First picture after ${elapsed()}.`, trouble: "" });
    kept.loaded = true;
  });
  on("seeking", () => {
    if (kept.loaded && !seeking) began = performance.now(); // hls.js may move a seek that is under way
    seeking = true;
  });
  on("seeked", () => {
    seeking = false;
    if (kept.loaded) report({ progress: `Picture after a seek in ${elapsed()}.` });
  });
  on("play", () => {
    kept.paused = false;
  });
  on("pause", () => {
    if (!video.error) kept.paused = true; // a browser pauses when it fails
  });
}
