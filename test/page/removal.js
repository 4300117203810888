// The sound that is playing is removed, and the revision that had it is deleted.

import assert from "node:assert/strict";
import { ask, contented, playsPast, state, withPage } from "./open.js";

const [url = "", token = ""] = process.argv.slice(2);

await withPage(async (page) => {
  let openings = 0;
  page.on("request", (request) => {
    if (request.url().includes("master.m3u8")) openings++;
  });
  await page.goto(`${url}/#token=${token}&title=film`);
  await playsPast(page, 0.5);
  await Promise.all([page.waitForRequest(/audio2\/\d+\.m4s/), page.getByLabel("Language").selectOption({ index: 1 })]);
  const { time } = await state(page);
  await Promise.all([page.waitForRequest(/master\.m3u8/, { timeout: 15_000 }), ask("remove it")]);
  await playsPast(page, time + 1);
  await contented(page);
  assert.equal(openings, 2);
});
