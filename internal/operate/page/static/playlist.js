// What the page reads from playlists.

import { count } from "./view.js";

/** @param {string} playlist */
const listed = (playlist) => playlist.match(/^[^#\s].*$/gm) ?? [];

/**
 * Whether a URL is that of a rendition's media playlist.
 * @param {string} url
 * @param {string | undefined} rendition
 */
export const isPlaylistOf = (url, rendition) => renditionOf(url) === rendition;

/**
 * A playlist or a URL as it is for all viewers alike.
 * @param {string} text
 */
export const withoutTickets = (text) => text.replace(/viewer\/([\w-]+\/index\.m3u8)\?v=[\w-]+/g, "$1");

/**
 * The page calls a prepared rung, such as 720p-av1, by the quick one that it follows.
 * @param {string} url of a media playlist or a segment
 */
export const renditionOf = (url) => new URL(url).pathname.split("/").at(-2)?.split("-")[0] ?? "";

/**
 * The name of a track, which is that of its folder without the tag of any keys.
 * @param {URL} url of a media playlist
 */
const nameOf = (url) => decodeURIComponent(/\/titles\/([^/]+)/.exec(url.pathname)?.[1] ?? "").replace(/~\w+-\w+$/, "");

/**
 * The names of the tracks of sound and subtitles.
 * @param {string} url where the multivariant playlist was found, after any redirect
 * @param {string} playlist
 */
export const otherNames = (url, playlist) =>
  Array.from(playlist.matchAll(/^#EXT-X-MEDIA:.*\bURI="([^"]+)"/gm), ([, uri = ""]) => nameOf(new URL(uri, url)));

/**
 * The name of each rendition's track, which is the same for as long as its video is.
 * @param {string} url where the multivariant playlist was found, after any redirect
 * @param {string} playlist
 */
export function videoNames(url, playlist) {
  const variants = listed(playlist).map((variant) => new URL(variant, url));
  return new Map(variants.map((variant) => [renditionOf(variant.href), nameOf(variant)]));
}

/**
 * The renditions that a multivariant playlist offers, lowest first. None is larger than its source,
 * so each is labelled by the size that it has, and by its bitrate if another has that size too.
 * @param {string} playlist
 */
export function qualities(playlist) {
  const variants = playlist.matchAll(
    /AVERAGE-BANDWIDTH=(\d+).*RESOLUTION=(\d+)x(\d+).*\n(?!#)(?:.*\/)?(\w+)(?:-\w+)?\/index\.m3u8/g,
  );
  const rungs = Array.from(variants, (match) => {
    const [, bitrate = 0, width = 0, height = 0] = match.map(Number);
    const rendition = match[4] ?? "";
    const framed = Math.max(Math.min(width, height), Math.round((Math.max(width, height) * 9) / 16));
    const lines = Number.parseInt(rendition, 10) || framed; // "source" and "lite" name no size
    return { rendition, bitrate, size: framed < lines - 2 ? framed : lines }; // sizes are rounded to be even
  })
    .filter(({ rendition }, at, all) => all.findIndex((rung) => rung.rendition === rendition) === at)
    .sort((a, b) => a.size - b.size || a.bitrate - b.bitrate);
  return rungs.map(({ rendition, bitrate, size }) => {
    const shared = rungs.filter((rung) => rung.size === size).length > 1;
    return { rendition, label: shared ? `${size}p, ${count(Math.round(bitrate / 1000))} kbit/s` : `${size}p` };
  });
}
