// An operator reads the service's figures and a title's details, while that title's keys and the signing keys change.

import assert from "node:assert/strict";
import { ask, contented, playsPast, shows, state, until, withPage } from "./open.js";

const [url = "", token = "", tokenForTitles = ""] = process.argv.slice(2);

await withPage(async (page) => {
  await page.goto(`${url}/#token=${tokenForTitles}`);
  await shows(page, "#sign-in-error", "This page needs the admin token");
  await page.goto(`${url}/#token=${token}&title=film`);
  await playsPast(page, 0.5);
  await shows(page, "#service", /Sending[1-9].*Sent in 24 hours[1-9].*On the disks[1-9].*backupnone/);
  await shows(page, "#details", /Idfilm.*On the disks[1-9].*Last play\d+ min ago/);

  await page.getByLabel("Show titles by state").selectOption("withdrawn");
  await shows(page, "#matches", "1 found");
  await shows(page, "#titles", /^gone/);
  await page.getByLabel("Show titles by state").selectOption("");
  await shows(page, "#matches", "2 found");

  await ask("protect");
  await shows(page, "#start", "Can't play: it is protected");
  await ask("unprotect");
  await until(page, (now) => now.going);
  await contented(page);

  // The player gives the old URL up while it still has a buffer. It used to try that until the buffer had run out.
  const before = (await state(page)).time;
  const signedAgain = page.waitForRequest("**/api/v1/sign");
  await ask("rotate the keys");
  await signedAgain;
  await playsPast(page, before);
  await contented(page);
  assert.ok((await state(page)).time < before + 25);
});
