// Reads a title's subtitles off the screen. run.js calls this in a page.

import { afterShakasPoll } from "./players.js";
import { start } from "./viewings.js";

/** @param {HTMLVideoElement} video */
export const textOn = (video) =>
  [...video.textTracks]
    .flatMap((track) => (track.mode === "showing" ? [...(track.activeCues ?? [])] : []))
    .map((cue) => /** @type {VTTCue} */ (cue).getCueAsHTML().textContent)
    .join("|");

/**
 * Gives the first text that shows in a language.
 * @param {string} name of the player
 * @param {string} url
 * @param {string} language
 */
export async function firstCue(name, url, language) {
  const { video, player, until } = await start(name, url, 0);
  await until(() => video.currentTime > 0.2);
  player.read(language);
  await until(() => textOn(video) !== "");
  return textOn(video);
}

/**
 * Seeks to each of some times with a language's subtitles on, and waits until just the right text shows.
 * @param {string} name of the player
 * @param {string} url
 * @param {{Language: string, At: number, Text: string}[]} looks
 */
export async function read(name, url, looks) {
  const { video, player, until } = await start(name, url, 0);
  const text = () => textOn(video);
  await until(() => video.currentTime > 0.2);
  const seen = [];
  for (const look of looks) {
    player.read(look.Language);
    video.currentTime = look.At;
    await until(() => !video.seeking && (text() === look.Text || video.currentTime > look.At + 4));
    seen.push(text());
    await afterShakasPoll();
  }
  return seen;
}
