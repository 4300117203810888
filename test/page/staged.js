// A master is staged while its title plays, beside a title that has never aired.

import assert from "node:assert/strict";
import { ask, playsPast, shows, until, withPage } from "./open.js";

const [url = "", token = ""] = process.argv.slice(2);

await withPage(async (page) => {
  await page.goto(`${url}/#token=${token}&title=film`);
  await playsPast(page, 0.5);
  await ask("stage");
  await shows(page, "#title-state", "revision 1, available; 2 is staged");
  await shows(page, "#saved-share", "of 600 saved");
  await shows(page, "#titles", "film · 10:00 · revision 2 is staged");
  await shows(page, "#titles", "unaired · 1:00 · staged");
  const isWhole = (/** @type {HTMLElement} */ text) =>
    text.scrollWidth <= text.clientWidth && text.scrollHeight <= text.clientHeight + 1;
  assert.ok(await page.locator("#title-state").evaluate(isWhole));

  await ask("promote");
  await shows(page, "#title-state", /^revision 2, available$/);
  await until(page, (now) => now.going && Math.round(now.duration) === 800);

  await page.getByRole("link", { name: "unaired" }).click();
  await shows(page, "#title-state", /^staged$/);
  await shows(page, "#start", "Can't play: it is staged");
});
