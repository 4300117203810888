// A protected title on the page, from no licence server to one that refuses a key.

import assert from "node:assert/strict";
import { ask, contented, playsPast, shows, state, until, withPage } from "./open.js";

const [url, token] = process.argv.slice(2);

await withPage(async (page) => {
  const decrypts = () => page.locator("video").evaluate((/** @type {HTMLVideoElement} */ video) => !!video.mediaKeys);
  const playsOn = async (/** @type {number} */ height) => {
    await until(page, (now) => now.going && now.height === height);
    await playsPast(page, (await state(page)).time + 0.5, height);
    await contented(page);
  };

  await page.goto(`${url}/#title=film`);
  await shows(page, "#start", "it is protected, and you are not signed in");
  await page.goto(`${url}/#title=film&token=${token}`);
  await shows(page, "#start", 'Run "wick config set licence-server" with widevine=URL or clearkey=URL');
  await ask("name the server");
  await shows(page, "#start", "Reload this page");
  await page.reload();
  for (const height of [1440, 360]) {
    await page.getByLabel("Quality").selectOption(`${height}p`);
    await playsOn(height);
    assert.ok(await decrypts());
  }

  const licensed = page.waitForResponse("**/licence*");
  await ask("change the keys");
  await licensed;
  await playsOn(360);

  await ask("refuse UHD");
  await page.getByLabel("Quality").selectOption("1440p");
  await shows(page, "#start", "the licence server answered 403");
  await page.getByLabel("Quality").selectOption("360p");
  await playsOn(360);

  const reopened = page.waitForResponse((reply) => /360p\/index/.test(reply.url()) && !/~cbcs-/.test(reply.url()));
  await ask("unprotect");
  assert.doesNotMatch(await (await reopened).text(), /EXT-X-KEY/);
  await playsOn(360);
});
