// An operator clicks while the player loads, and then the player fails again and again for no reason that the node gives.

import assert from "node:assert/strict";
import { clickMap, playsPast, shows, state, until, withPage } from "./open.js";

const [url = "", token = ""] = process.argv.slice(2);

await withPage(async (page) => {
  /**
   * Changes the quality, and does something while that rendition's playlist is on its way.
   * @param {string} quality
   * @param {() => Promise<void>} act
   */
  async function whileItLoads(quality, act) {
    const playlist = `**/film~*/viewer/${quality}/index.m3u8*`;
    /** @type {import("playwright-core").Route[]} */
    const held = [];
    let acted = false;
    await page.route(playlist, (route) => (acted ? route.continue() : held.push(route)));
    await Promise.all([page.waitForRequest(playlist), page.getByLabel("Quality").selectOption(quality)]);
    await act();
    acted = true;
    for (const route of held) await route.continue();
  }

  await page.goto(`${url}/#token=${token}&title=film`);
  await playsPast(page, 0.5);
  await shows(page, "#saved-share", "of 1,200 saved");
  await clickMap(page, 0.4);
  await playsPast(page, 300);

  await whileItLoads("360p", () => clickMap(page, 0.8));
  await playsPast(page, 800, 360);

  await whileItLoads("480p", async () => {
    await page.getByRole("link", { name: "other" }).click();
    await shows(page, "#playing", "other");
  });
  await playsPast(page, 0.5, 480);
  assert.ok((await state(page)).time < 300, "another title plays from its start");

  const playlists = "**/other~*/**/index.m3u8*";
  await page.route(playlists, (route) => route.fulfill({ body: "not a playlist" }));
  await page.getByLabel("Quality").selectOption("360p");
  await shows(page, "#start", "Can't play");
  for (let tries = 0; tries < 3; tries++) await page.waitForRequest("**/master.m3u8*");
  await page.unroute(playlists);
  await until(page, (now) => now.going && now.height === 360);
});
