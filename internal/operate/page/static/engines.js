// The two ways to play a title: the browser's own HLS, and hls.js.

import { NO_ANSWER, wordsOf } from "./api.js";
import { isPlaylistOf, listed } from "./playlist.js";

/**
 * @typedef {typeof import("hls.js").default} Hls
 * @typedef {"sound" | "subtitles"} Kind
 * @typedef {object} Order What to play, and whom to tell.
 * @property {HTMLVideoElement} video
 * @property {string} url of the multivariant playlist
 * @property {string} playlist its text
 * @property {string} quality a rendition, or "" for the player's own choice
 * @property {number | undefined} sound the track that the viewer has chosen, as it was offered
 * @property {number} from seconds
 * @property {AbortSignal} signal ends the playback
 * @property {(words: string) => void} troubled hears why the player can't go on for now, or "" once it can
 * @property {(words: string) => void} failed hears why it has given up
 * @property {(kind: Kind, names: string[], current: number, choose: (track: number) => void) => void} offer
 */

const HLS_JS = "https://cdn.jsdelivr.net/npm/hls.js@1.7.5/dist/hls.min.js";
const HLS_JS_HASH = "sha384-OYXwUsBNRex9vwWB4Qxhv5BJQXmysScivKT6Q/AC3xiCOcczxtUcVMrTZ4DbM7M2";
/** A firewall may drop the request for hls.js, so that it neither loads nor fails. */
const LIBRARY_PATIENCE_MS = 5000;
/** A browser fails on a segment that it fetched ahead of those that it has buffered. */
const FETCHED_AHEAD = 4;

/** @type {Promise<Hls | undefined> | undefined} */
let library;

/**
 * Starts loading, and says whether the viewer can choose quality and tracks. Browsers let a page choose
 * little of their own HLS, so a title with tracks to choose from goes to hls.js if it can.
 * @param {Order} order
 */
export async function attach(order) {
  const native = order.video.canPlayType("application/vnd.apple.mpegurl") !== "";
  const tracks = /^#EXT-X-MEDIA:/m.test(order.playlist);
  const Hls = native && !tracks ? undefined : await awaitLibrary();
  order.signal.throwIfAborted();
  if (Hls?.isSupported()) {
    attachLibrary(Hls, order);
    return true;
  }
  if (!native) throw new Error(`this browser has no HLS of its own, and ${HLS_JS} did not load`);
  attachNative(tracks ? { ...order, quality: "" } : order); // a variant alone would have no sound
  return !tracks;
}

/**
 * Gives hls.js, unless it fails to load or is late.
 * @returns {Promise<Hls | undefined>}
 */
function awaitLibrary() {
  library ??= new Promise((resolve) => {
    const script = document.createElement("script");
    Object.assign(script, { src: HLS_JS, integrity: HLS_JS_HASH, crossOrigin: "anonymous" });
    script.onload = () => resolve(Reflect.get(window, "Hls"));
    script.onerror = () => {
      library = undefined;
      resolve(undefined);
    };
    document.head.append(script);
  });
  return Promise.race([library, new Promise((resolve) => setTimeout(resolve, LIBRARY_PATIENCE_MS))]);
}

/**
 * @param {Hls} Hls
 * @param {Order} order
 */
function attachLibrary(Hls, { video, url, quality, sound, from, signal, troubled, failed, offer }) {
  const hls = new Hls({ autoStartLoad: false });
  signal.addEventListener("abort", () => hls.destroy());
  // A rung is listed once for each group of sound, and stereo ranks last.
  const levelIn = (group = "") =>
    hls.levels.findLastIndex(
      (level) => (!quality || isPlaylistOf(level.uri, quality)) && (!group || level.hasAudioGroup(group)),
    );
  // A mix that has no 5.1 is in both groups as stereo.
  const sounds = () => hls.allAudioTracks.filter(({ url }, at, all) => all.findIndex((t) => t.url === url) === at);
  /** The URL of the sound that the viewer chose. */
  let chosen = "";
  const hear = (/** @type {number} */ number) => {
    const track = sounds()[number];
    chosen = track?.url ?? "";
    const level = levelIn(track?.groupId);
    if (quality) hls.loadLevel = level;
    else hls.autoLevelCapping = level;
    hls.setAudioOption(track);
    return level;
  };
  hls.on(Hls.Events.MANIFEST_PARSED, () => {
    // A switch of sound during the first load can lose that segment for good, so a choice is restored before it.
    if (sound !== undefined) hls.startLevel = hear(sound);
    else if (quality) hls.startLevel = hls.loadLevel = levelIn();
    hls.startLoad(from);
  });
  // On entering another group, hls.js would keep the language that was playing.
  hls.on(Hls.Events.AUDIO_TRACKS_UPDATED, (_, { audioTracks }) => {
    const track = audioTracks.findIndex(({ url }) => url === chosen);
    if (track >= 0) hls.audioTrack = track;
  });
  const offerTracks = () => {
    const soundNames = sounds().map(({ name, groupId }) => (groupId === "surround" ? `${name} 5.1` : name));
    const heard = sound ?? sounds().findIndex(({ url }) => url === hls.audioTracks[hls.audioTrack]?.url);
    offer("sound", soundNames, heard, hear);
    const subtitleNames = hls.subtitleTracks.map(({ name }) => name);
    offer("subtitles", subtitleNames, hls.subtitleTrack, (track) => {
      hls.subtitleTrack = track;
    });
  };
  hls.once(Hls.Events.FRAG_LOADING, offerTracks); // by when it has chosen its own

  /** The kind of track whose segment failed last. */
  let ailing = "";
  hls.on(Hls.Events.FRAG_LOADED, (_, { frag }) => {
    if (frag.type !== ailing || frag.sn === "initSegment") return;
    ailing = "";
    troubled("");
  });
  hls.on(Hls.Events.ERROR, (_, { type, details, fatal, networkDetails, frag }) => {
    const network = type === Hls.ErrorTypes.NETWORK_ERROR && details !== Hls.ErrorDetails.INTERNAL_ABORTED;
    const words = network ? bodyOf(networkDetails) || NO_ANSWER : details;
    if (network) ailing = frag?.type ?? "main";
    if (fatal) failed(words);
    else if (network) troubled(words);
  });
  hls.loadSource(url);
  hls.attachMedia(video);
}

/** @param {unknown} request */
function bodyOf(request) {
  if (!(request instanceof XMLHttpRequest) || request.status < 400) return "";
  return request.response instanceof ArrayBuffer ? new TextDecoder().decode(request.response) : request.response;
}

/** @param {Order} order */
function attachNative({ video, url, playlist, quality, from, signal, failed }) {
  const variants = listed(playlist)
    .map((name) => new URL(name, url).href)
    .filter((variant) => !quality || isPlaylistOf(variant, quality));
  const explain = async () => {
    const said = video.error?.message ?? "";
    const { buffered } = video;
    const needed = buffered.length > 0 ? Math.max(video.currentTime, buffered.end(buffered.length - 1)) : from;
    const words = await findRefusal(variants, needed, signal).catch(() => NO_ANSWER);
    if (!signal.aborted) failed(words || said);
  };
  video.addEventListener("error", explain, { signal, once: true });
  video.src = (quality && variants[0]) || url;
  video.currentTime = from;
}

/**
 * A browser hides the node's words, so this asks for what it needed, to read them.
 * @param {string[]} variants
 * @param {number} time seconds
 * @param {AbortSignal} signal
 */
async function findRefusal(variants, time, signal) {
  for (const variant of variants) {
    const response = await fetch(variant, { signal });
    if (!response.ok) return wordsOf(response);
    const text = await response.text();
    const segments = listed(text);
    const index = Math.min(Math.floor(time / Number(/#EXTINF:([\d.]+)/.exec(text)?.[1]) + 0.1), segments.length - 1);
    for (const name of segments.slice(index, index + FETCHED_AHEAD)) {
      const segment = await fetch(new URL(name, variant), { signal, headers: { Range: "bytes=0-0" } });
      if (!segment.ok) return wordsOf(segment);
    }
  }
  return "";
}
