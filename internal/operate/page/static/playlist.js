// What the page reads from playlists.

import { count } from "./view.js";

/** @param {string} playlist */
export const listed = (playlist) => playlist.match(/^[^#\s].*$/gm) ?? [];

/**
 * Whether a URL is that of a rendition's media playlist.
 * @param {string} url
 * @param {string | undefined} rendition
 */
export const isPlaylistOf = (url, rendition) => new URL(url).pathname.endsWith(`/${rendition}/index.m3u8`);

/**
 * A playlist or a URL as it is for all viewers alike.
 * @param {string} text
 */
export const withoutTickets = (text) => text.replace(/viewer\/(\w+\/index\.m3u8)\?v=[\w-]+/g, "$1");

/**
 * The name of a title's lowest rung, which every ladder has. It is the same for as long as the video is.
 * @param {string} url where the multivariant playlist was found, after any redirect
 * @param {string} playlist
 */
export function videoName(url, playlist) {
  const lowest = listed(withoutTickets(playlist))
    .map((variant) => new URL(variant, url).href)
    .find((variant) => isPlaylistOf(variant, qualities(playlist)[0]?.rendition));
  return decodeURIComponent(lowest?.split("/").at(-3) ?? "");
}

/**
 * The renditions that a multivariant playlist offers, lowest first. None is larger than its source,
 * so each is labelled by the size that it has, and by its bitrate if another has that size too.
 * @param {string} playlist
 */
export function qualities(playlist) {
  const variants = playlist.matchAll(/AVERAGE-BANDWIDTH=(\d+).*RESOLUTION=(\d+)x(\d+).*\n(?:.*\/)?(\d+)p\//g);
  const rungs = Array.from(variants, (match) => {
    const [, bitrate = 0, width = 0, height = 0, lines = 0] = match.map(Number);
    const framed = Math.max(Math.min(width, height), Math.round((Math.max(width, height) * 9) / 16));
    return { lines, bitrate, size: framed < lines - 2 ? framed : lines }; // sizes are rounded to be even
  })
    .filter(({ lines }, at, all) => all.findIndex((rung) => rung.lines === lines) === at)
    .sort((a, b) => a.lines - b.lines);
  return rungs.map(({ lines, bitrate, size }) => {
    const shared = rungs.filter((rung) => rung.size === size).length > 1;
    return {
      rendition: `${lines}p`,
      label: shared ? `${size}p, ${count(Math.round(bitrate / 1000))} kbit/s` : `${size}p`,
    };
  });
}
