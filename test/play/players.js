// hls.js, Shaka and dash.js behind one interface, at their default settings but for those that a busy machine trips.

/**
 * @typedef {object} Player
 * @property {(language: string) => void} hear
 * @property {(language: string) => void} read
 * @property {() => void} surround chooses 5.1, as a home cinema does
 * @property {(time: number) => Promise<Thumbnail>} thumbnail
 * @property {() => number[]} heights those of the rungs in its menu, lowest first
 * @property {(top: boolean) => number} keepTo chooses the highest or the lowest rung from a coming segment on, and gives its height
 * @typedef {{picture: CanvasImageSource, x: number, y: number, width: number, height: number}} Thumbnail
 * @typedef {{server?: string, keys?: Record<string, string>}} Licence a ClearKey server, or keys by their ids in hexadecimal
 * @typedef {(video: HTMLVideoElement, url: string, from: number, fail: (why: unknown) => void, slow: boolean, licence: Licence) => Promise<Player>} Opener
 *   With slow, starts are expected to be refused.
 */

/**
 * Loads a player's script, and gives the global that it defines.
 * @param {string} path under node_modules
 * @param {string} name
 * @returns {Promise<any>}
 */
export function library(path, name) {
  return new Promise((resolve, reject) => {
    const onload = () => resolve(Reflect.get(window, name));
    document.head.append(
      Object.assign(document.createElement("script"), { src: `/npm/${path}`, onload, onerror: reject }),
    );
  });
}

/**
 * Reports whether a request was refused only because its encode is slow. A player is to ask again.
 * @param {unknown} request
 */
const stillEncoding = (request) =>
  request instanceof XMLHttpRequest &&
  request.status === 503 &&
  new TextDecoder().decode(request.response).includes("still being encoded");

/**
 * Makes an hls.js that reports each error to fail, unless a busy machine or a cold segment explains it.
 *
 * Once a seek has left two buffered ranges, hls.js would nudge any video that waits, even for a slow decoder, and call
 * that an error. This one neither nudges nor skips a hole. A wait then ends by itself, and a flaw stops the playback.
 * @param {typeof import("hls.js").default} Hls
 * @param {Partial<import("hls.js").HlsConfig>} config
 * @param {HTMLVideoElement} video
 * @param {(why: string) => void} fail
 * @param {boolean} slow starts are expected to be refused
 */
export function strictHls(Hls, config, video, fail, slow = false) {
  const hls = new Hls({
    ...config,
    nudgeMaxRetry: -1, // with 0, the first nudge would be a fatal error
    enableWorker: false, // hls.js finds a segment empty if a switch asks for it again while the worker has it
  });
  let soughtTo = config.startPosition ?? 0;
  video.addEventListener("seeking", () => {
    soughtTo = video.currentTime;
  });
  hls.on(Hls.Events.ERROR, (_, { details, error, bufferInfo: ahead, fatal, networkDetails }) => {
    // A segment that has yet to come leaves a longer gap.
    const beforeHole = ahead && ahead.len > 0 && (ahead.nextStart ?? Infinity) - ahead.end < 3.5;
    const harmless =
      slow ||
      (details === Hls.ErrorDetails.BUFFER_STALLED_ERROR && !beforeHole) ||
      details === Hls.ErrorDetails.INTERNAL_ABORTED || // a switch aborts the load that it overtakes
      (video.currentTime - soughtTo < 0.5 && stillEncoding(networkDetails));
    if (fatal || !harmless) fail(`${details}: ${error} ${JSON.stringify(ahead)}`);
  });
  return hls;
}

/**
 * Shaka looks for gaps every 250 ms. Until it has seen one seek end, it may take the next for a gap
 * before its buffer, and jump back. A page's timers fire in order, however busy the machine is.
 */
export const afterShakasPoll = () => new Promise((wake) => setTimeout(wake, 300));

const clearKey = "org.w3.clearkey";

/** @param {string} hex */
const base64URL = (hex) =>
  btoa(hex.replace(/../g, (byte) => String.fromCharCode(Number.parseInt(byte, 16))))
    .replaceAll("+", "-")
    .replaceAll("/", "_")
    .replaceAll("=", "");

/** @param {string} url */
const fetchPicture = async (url) => createImageBitmap(await (await fetch(url)).blob());

/** @param {{height: number}[]} rungs */
const heightsOf = (rungs) => rungs.map(({ height }) => height).sort((a, b) => a - b);

/** Each loads its library, and gives the function that starts playback. @type {Record<string, () => Promise<Opener>>} */
export const players = {
  async "hls.js"() {
    /** @type {typeof import("hls.js").default} */
    const Hls = await library("hls.js/dist/hls.js", "Hls");
    return async (video, url, from, fail, slow, licence) => {
      /** @type {import("hls.js").DRMSystemConfiguration} */
      const system = {
        licenseUrl: licence.server ?? "",
        // For ClearKey, hls.js makes no request of its own from a playlist's key id.
        generateRequest: (_type, _data, { decryptdata }) => {
          const hex = Array.from(decryptdata.keyId ?? [], (byte) => byte.toString(16).padStart(2, "0")).join("");
          return {
            initDataType: "keyids",
            initData: new TextEncoder().encode(`{"kids":["${base64URL(hex)}"]}`).buffer,
          };
        },
      };
      const drm = licence.server ? { emeEnabled: true, drmSystems: { [clearKey]: system } } : {};
      const hls = strictHls(Hls, { startPosition: from, ...drm }, video, fail, slow);
      hls.attachMedia(video);
      hls.loadSource(url);
      return {
        hear: (lang) => hls.setAudioOption({ lang }),
        read: (lang) => hls.setSubtitleOption({ lang }),
        heights: () => hls.levels.map((level) => level.height),
        keepTo(top) {
          const level = top ? hls.levels.length - 1 : 0;
          hls.nextLevel = level;
          return hls.levels[level]?.height ?? 0;
        },
        surround() {
          hls.autoLevelCapping = hls.levels.findLastIndex((level) => level.hasAudioGroup("surround"));
          hls.setAudioOption({ channels: "6" });
        },
        async thumbnail(time) {
          const picture = document.body.appendChild(document.createElement("video"));
          const iframes = hls.createIFramePlayer();
          if (!iframes) throw new Error("the title lists no I-frames");
          await new Promise((shown, failed) => {
            picture.addEventListener("seeked", shown);
            iframes.on(Hls.Events.ERROR, (_, { error }) => failed(error));
            iframes.once(Hls.Events.MEDIA_ATTACHED, () => iframes.startLoad(time));
            iframes.once(Hls.Events.LEVEL_LOADED, () => iframes.loadMediaAt(time));
            iframes.attachMedia(picture);
          });
          return { picture, x: 0, y: 0, width: picture.videoWidth, height: picture.videoHeight };
        },
      };
    };
  },

  async shaka() {
    const shaka = await library("shaka-player/dist/shaka-player.compiled.js", "shaka");
    return async (video, url, from, fail, _slow, licence) => {
      const player = new shaka.Player();
      // A busy machine drops frames and stalls the decoder. Shaka would then ban the rung for 30 s, and skip ahead.
      player.configure({ abr: { droppedFrames: false }, streaming: { stallEnabled: false } });
      if (licence.server) player.configure({ drm: { servers: { [clearKey]: licence.server } } });
      if (licence.keys) player.configure("drm.clearKeys", licence.keys);
      player.addEventListener("error", (/** @type {CustomEvent} */ event) => fail(JSON.stringify(event.detail)));
      await player.attach(video);
      await player.load(url, from);
      /** @type {(tracks: { language: string }[], language: string) => unknown} */
      const find = (tracks, language) => tracks.find((track) => track.language === language);
      return {
        hear: (language) => player.selectAudioTrack(find(player.getAudioTracks(), language)),
        read: (language) => player.selectTextTrack(find(player.getTextTracks(), language)),
        heights: () => heightsOf(player.getVariantTracks()),
        keepTo(top) {
          /** @type {{ bandwidth: number, height: number }[]} */
          const variants = player.getVariantTracks();
          const variant = variants.sort((a, b) => a.bandwidth - b.bandwidth).at(top ? -1 : 0);
          player.configure("abr.enabled", false);
          player.selectVariantTrack(variant, true, 4);
          return variant?.height ?? 0;
        },
        async thumbnail(time) {
          const { uris, positionX: x, positionY: y, width, height } = await player.getThumbnails(null, time);
          return { picture: await fetchPicture(uris[0]), x, y, width, height };
        },
        surround: () =>
          player.selectAudioTrack(
            player.getAudioTracks().find((/** @type {any} */ track) => track.channelsCount === 6),
          ),
      };
    };
  },

  async "dash.js"() {
    /** @type {typeof import("dashjs")} */
    const dashjs = await library("dashjs/dist/modern/umd/dash.all.min.js", "dashjs");
    return async (video, url, from, fail, _slow, licence) => {
      const player = dashjs.MediaPlayer().create();
      if (licence.server) player.setProtectionData({ [clearKey]: { serverURL: licence.server } });
      if (licence.keys) {
        const clearkeys = Object.fromEntries(Object.entries(licence.keys).map((pair) => pair.map(base64URL)));
        player.setProtectionData({ [clearKey]: { clearkeys } });
      }
      player.on("error", (/** @type {unknown} */ event) => fail(JSON.stringify(event)));
      player.initialize(video, url, true, from);
      return {
        async thumbnail(time) {
          /** @type {any} */
          const found = await new Promise((resolve) => player.provideThumbnail(time, resolve));
          return { ...found, picture: await fetchPicture(found.url) };
        },
        hear(language) {
          for (const track of player.getTracksFor("audio")) if (track.lang === language) player.setCurrentTrack(track);
        },
        read: (language) => player.setTextTrack(player.getTracksFor("text").findIndex(({ lang }) => lang === language)),
        heights: () => heightsOf(player.getRepresentationsByType("video")),
        keepTo(top) {
          const rung = player.getRepresentationsByType("video").at(top ? -1 : 0);
          player.updateSettings({ streaming: { abr: { autoSwitchBitrate: { video: false } } } });
          player.setRepresentationForTypeById("video", rung?.id ?? "", true);
          return rung?.height ?? 0;
        },
        surround() {
          const track = player.getTracksFor("audio").find((t) => t.audioChannelConfiguration?.[0]?.value === "6");
          if (track) player.setCurrentTrack(track);
        },
      };
    };
  },
};
