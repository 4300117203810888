// One playback in hls.js. A browser's own HLS would hide the node's refusals, and let the page choose no track.

import { NO_ANSWER } from "./api.js";
import { whyNoKey } from "./licence.js";
import { isPlaylistOf, renditionOf } from "./playlist.js";

/**
 * @typedef {"sound" | "subtitles"} Kind
 * @typedef {object} Order What to play, and whom to tell.
 * @property {HTMLVideoElement} video
 * @property {string} url of the multivariant playlist
 * @property {string} playlist its text
 * @property {import("hls.js").DRMSystemsConfiguration | undefined} licensers if the title is protected
 * @property {string} quality a rendition, or "" for the player's own choice
 * @property {number | undefined} sound the track that the viewer has chosen, as it was offered
 * @property {number} from seconds
 * @property {AbortSignal} signal ends the playback
 * @property {(words: string) => void} troubled hears why the player can't go on for now, or "" once it can
 * @property {(words: string) => void} failed hears why it has given up
 * @property {(rendition: string) => void} shows hears which video is on the screen
 * @property {(kind: Kind, names: string[], current: number, choose: (track: number) => void) => void} offer
 */

/** index.html has loaded it. @type {typeof import("hls.js").default} */
const Hls = Reflect.get(window, "Hls");

/** Left alone, hls.js would have up to ten minutes encoded for an operator who only takes a look. */
const BUFFER_SECONDS = 30;
export const RETRY_MS = 2000;

/**
 * A loader that has the multivariant playlist already. Fetching that again would ask for admission again.
 * @param {string} playlist
 */
function loaderWith(playlist) {
  class Loader extends Hls.DefaultConfig.loader {
    /** @type {import("hls.js").Loader<import("hls.js").LoaderContext>["load"]} */
    load(context, config, callbacks) {
      if (Reflect.get(context, "type") !== "manifest") return super.load(context, config, callbacks);
      queueMicrotask(() => callbacks.onSuccess({ url: context.url, data: playlist }, this.stats, context, null));
    }
  }
  return /** @type {import("hls.js").PlaylistLoaderConstructor} */ (/** @type {unknown} */ (Loader));
}

/** @param {Order} order */
export function attach(order) {
  const { video, url, playlist, licensers, quality, sound, from, signal, troubled, failed, shows, offer } = order;
  if (!Hls?.isSupported()) throw new Error("this browser lacks Media Source Extensions, or H.264");
  const hls = new Hls({
    autoStartLoad: false,
    maxMaxBufferLength: BUFFER_SECONDS,
    pLoader: loaderWith(playlist),
    ...(licensers && { emeEnabled: true, drmSystems: licensers }),
  });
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
  hls.on(Hls.Events.ERROR, (_, fault) => {
    const { type, details, fatal, networkDetails, frag } = fault;
    // A vendor may charge for each request, so only the operator tries again.
    if (type === Hls.ErrorTypes.KEY_SYSTEM_ERROR) return fatal ? troubled(whyNoKey(fault)) : undefined;
    const network = type === Hls.ErrorTypes.NETWORK_ERROR && details !== Hls.ErrorDetails.INTERNAL_ABORTED;
    const words = network ? bodyOf(networkDetails) || NO_ANSWER : details;
    if (network) ailing = frag?.type ?? "main";
    if (network) troubled(words);
    // A URL whose key has been retired never works again, so the buffer is no reason to keep it.
    if (networkDetails instanceof XMLHttpRequest && networkDetails.status === 403) return failed(words);
    if (!fatal) return;
    // A new playback would throw the buffer away, so this one tries again for as long as that lasts.
    const hasBuffer = video.readyState >= video.HAVE_FUTURE_DATA;
    if (network && hasBuffer) setTimeout(() => signal.aborted || hls.startLoad(), RETRY_MS);
    else failed(words);
  });
  hls.on(Hls.Events.FRAG_CHANGED, (_, { frag }) => shows(renditionOf(frag.url)));
  hls.loadSource(url);
  hls.attachMedia(video);
}

/** @param {unknown} request */
function bodyOf(request) {
  if (!(request instanceof XMLHttpRequest) || request.status < 400) return "";
  return request.response instanceof ArrayBuffer ? new TextDecoder().decode(request.response) : request.response;
}
