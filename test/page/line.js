// An operator changes the quality, gets a lower one for want of slots, and then plays on while segments are refused.

import assert from "node:assert/strict";
import { contented, playsPast, shows, state, withPage } from "./open.js";

const [url = "", token = ""] = process.argv.slice(2);

await withPage(async (page) => {
  await page.goto(`${url}/#token=${token}&title=film`);
  await playsPast(page, 0.5);
  let admissions = 0;
  let furthest = 0;
  page.on("request", (request) => {
    if (request.url().includes("master.m3u8")) admissions++;
    furthest = Math.max(furthest, 4 * Number(/(\d+)\.m4s/.exec(request.url())?.[1] ?? 0));
  });

  // A node that caps a viewer lists a lower rung's segments in the playlist of a higher one.
  await page.route("**/480p/index.m3u8*", async (route) => {
    const lower = route.request().url().replace("/480p/", "/360p/");
    const text = await (await route.fetch({ url: lower })).text();
    const body = text.replace(/(?<=URI=")[^"]+|^[^#\n].*/gm, (name) => new URL(name, lower).href);
    await route.fulfill({ body });
  });
  await page.getByLabel("Quality").selectOption("480p");
  await shows(page, "#start", "Slots are short, so 360p plays in place of 480p");
  await page.getByLabel("Quality").selectOption("360p");
  await playsPast(page, 1, 360);
  assert.doesNotMatch(await page.locator("#start").innerText(), /Slots are short/);
  assert.equal(admissions, 0, "a change of quality asks for no admission");

  await page.waitForFunction(() => {
    const video = document.querySelector("video");
    return video?.buffered.length && video.buffered.end(0) - video.currentTime >= 28;
  });
  await page.waitForTimeout(2000);
  assert.ok(furthest < (await state(page)).time + 40, `the buffer reaches ${furthest} s`);

  const before = await page.locator("#whole").boundingBox();
  await page.route("**/*.m4s*", (route) => route.fulfill({ status: 503, body: "a long reason. ".repeat(50) }));
  await shows(page, "#start", /^Only what is buffered will play: a long reason/);
  assert.deepEqual(await page.locator("#whole").boundingBox(), before, "a long message moves nothing");

  await page.locator("video").evaluate((video) => Reflect.set(video, "currentTime", 300));
  await shows(page, "#start", /^Can't play: a long reason/);
  await page.unroute("**/*.m4s*");
  await playsPast(page, 300.5);
  await contented(page);
});
