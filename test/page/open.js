import assert from "node:assert/strict";
import { once } from "node:events";
import { launch } from "../browser/chromium.js";

/**
 * Runs a visit to the page, and fails on any script error, dialog or breach of the page's policy.
 * The browser can reach no other machine.
 * @param {(page: import("playwright-core").Page) => Promise<void>} visit
 */
export async function withPage(visit) {
  const browser = await launch();
  try {
    const page = await browser.newPage({ viewport: { width: 1440, height: 900 } });
    /** @type {string[]} */
    const faults = [];
    page.on("pageerror", (error) => faults.push(error.message));
    page.on("dialog", (dialog) => faults.push(`dialog: ${dialog.message()}`));
    page.on("console", (line) => /Content Security Policy|integrity/.test(line.text()) && faults.push(line.text()));

    await visit(page)
      .catch(async (error) => {
        throw new Error(`the page says: ${await page.locator("#health, #start").allInnerTexts()}`, { cause: error });
      })
      .finally(() => assert.deepEqual(faults, []));
  } finally {
    await browser.close();
  }
}

/** @param {import("playwright-core").Page} page */
export const state = (page) =>
  page.locator("video").evaluate((/** @type {HTMLVideoElement} */ video) => ({
    time: video.currentTime,
    duration: video.duration,
    height: video.videoHeight,
    paused: video.paused,
    ended: video.ended,
    ready: video.readyState >= video.HAVE_CURRENT_DATA && !video.seeking,
    going: !video.paused && video.readyState >= video.HAVE_FUTURE_DATA,
  }));

/**
 * Waits until the video's state is as wanted.
 * @param {import("playwright-core").Page} page
 * @param {(now: Awaited<ReturnType<typeof state>>) => boolean} holds
 */
export async function until(page, holds) {
  for (const giveUp = Date.now() + 30_000; ; await page.waitForTimeout(100)) {
    const now = await state(page);
    if (holds(now)) return;
    assert.ok(Date.now() < giveUp, `${holds}: ${JSON.stringify(now)}: ${await page.locator("#start").innerText()}`);
  }
}

/**
 * Waits until the video has played past some time, at the given height if there is one.
 * @param {import("playwright-core").Page} page
 * @param {number} seconds
 * @param {number} [height]
 */
export const playsPast = (page, seconds, height) =>
  until(page, (now) => now.going && now.time > seconds && now.height === (height ?? now.height));

/**
 * Clicks the map of the whole title.
 * @param {import("playwright-core").Page} page
 * @param {number} share of the way along it
 */
export async function clickMap(page, share) {
  const map = await page.locator("#whole").boundingBox();
  await page.locator("#whole").click({ position: { x: share * (map?.width ?? 0), y: 10 } });
}

/**
 * Has the Go test that runs this script take a step, and waits until it has.
 * @param {string} step
 */
export async function ask(step) {
  console.log(step);
  await once(process.stdin.resume(), "data");
  process.stdin.pause();
}

/**
 * Waits until an element shows some text.
 * @param {import("playwright-core").Page} page
 * @param {string} selector
 * @param {string | RegExp} hasText
 */
export const shows = (page, selector, hasText) => page.locator(selector, { hasText }).first().waitFor();

/**
 * Waits until the player complains no more.
 * @param {import("playwright-core").Page} page
 */
export const contented = (page) => page.locator("#start.bad").waitFor({ state: "detached" });
