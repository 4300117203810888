// An operator fumbles the token, changes the quality at awkward moments, and reads the page on a phone.

import assert from "node:assert/strict";
import { ask, playsPast, shows, state, until, withPage } from "./open.js";

const [url = "", token = ""] = process.argv.slice(2);

await withPage(async (page) => {
  await page.goto(url);
  for (const wrong of [`“${token}”`, "wrong"]) {
    await page.getByLabel("Admin token").fill(wrong);
    await page.getByRole("button", { name: "Sign in" }).click();
    await shows(page, "#sign-in-error", wrong === "wrong" ? /does not accept that token\.$/ : "curly quote");
    assert.ok(await page.locator("#catalog").isHidden());
    assert.equal(await page.evaluate(() => document.activeElement?.id), "token");
  }
  await page.keyboard.insertText(token);
  await page.keyboard.press("Enter");

  const quality = page.getByLabel("Quality");
  /** @param {number} time */
  const seek = (time) => page.locator("video").evaluate((video, to) => Reflect.set(video, "currentTime", to), time);
  await page.getByRole("link", { name: "film" }).click();
  await playsPast(page, 0.5);
  await page.getByLabel("Search titles").focus();
  for (let tabs = 0; tabs < 3; tabs++) await page.keyboard.press("Tab");
  assert.equal(await page.evaluate(() => document.activeElement?.id), "video", "the list of titles is one stop");
  await seek(20);
  await playsPast(page, 20.2);
  await quality.selectOption("360p");
  await quality.selectOption("480p");
  await until(page, (now) => now.height === 480 && now.going);
  assert.ok((await state(page)).time > 20, "two quick changes keep the place");

  await page.locator("video").evaluate((/** @type {HTMLVideoElement} */ video) => video.pause());
  const { time } = await state(page);
  await quality.selectOption("360p");
  await until(page, (now) => now.height === 360 && now.ready);
  await page.waitForTimeout(500);
  const paused = await state(page);
  assert.ok(paused.paused && Math.abs(paused.time - time) < 0.1, JSON.stringify({ time, paused }));

  await page.getByRole("link", { name: "film" }).click();
  await playsPast(page, time);
  await seek(59);
  await until(page, (now) => now.ended);
  await quality.selectOption("480p");
  await page.waitForTimeout(500);
  assert.ok((await state(page)).ended, "a change after the end keeps the end");
  await page.locator("video").evaluate((/** @type {HTMLVideoElement} */ video) => void video.play().catch(() => {}));
  await until(page, (now) => now.height === 480 && now.going && now.time < 20);

  await page.goto(`${url}/#title=missing`);
  await shows(page, "#start", /no title/);
  assert.deepEqual([(await state(page)).height, (await state(page)).going], [0, false], "no stale video");

  await page.getByRole("button", { name: /^n2 on/ }).focus();
  await shows(page, "#node-details", /n2 on .* of 16 slots/s);

  await page.setViewportSize({ width: 360, height: 740 });
  await ask("import the episodes");
  for (const episode of ["Episode 1", "Episode 2"]) {
    const name = page.locator("#titles bdi", { hasText: episode });
    assert.ok(await name.evaluate((e) => e.scrollWidth <= e.clientWidth && e.scrollHeight <= e.clientHeight), "whole");
  }
  assert.ok(await page.evaluate(() => document.documentElement.scrollWidth <= innerWidth), "the page fits a phone");
  for (const control of await page.locator("input:visible, select:visible, button:visible").all()) {
    assert.ok(((await control.boundingBox())?.height ?? 0) >= 44, "a finger can hit it");
  }
  await page.getByRole("button", { name: /^n3 on/ }).click();
  await shows(page, "#node-details", "n3 on");
});
