// An operator plays a film of 240 lines with 5.1 in two languages.

import assert from "node:assert/strict";
import { playsPast, withPage } from "./open.js";

const [url = "", token = ""] = process.argv.slice(2);

await withPage(async (page) => {
  await page.goto(`${url}/#token=${token}&title=film`);
  await playsPast(page, 0.5);

  const [, ...qualities] = await page.getByLabel("Quality").locator("option").allInnerTexts();
  assert.ok(qualities.length > 0 && qualities.every((label) => label.startsWith("240p")), String(qualities));

  let time = 0;
  for (const quality of ["", "360p"]) {
    await page.getByLabel("Quality").selectOption(quality);
    for (const [label, track] of /** @type {const} */ ([
      ["English 5.1", "audio2"],
      ["English", "audio1"],
      ["Deutsch 5.1", "audio4"],
      ["English", "audio1"],
    ])) {
      await playsPast(page, time + 0.5);
      // Sound from beyond the buffer shows that the choice lasts.
      time += 40;
      const heard = page.waitForRequest(`**/${track}/${time / 4}.m4s*`);
      await page.getByLabel("Language").selectOption({ label });
      await page.locator("video").evaluate((video, to) => Reflect.set(video, "currentTime", to), time);
      await heard;
    }
  }

  await page.getByLabel("Language").selectOption({ label: "Deutsch 5.1" });
  for (const quality of ["", "360p", "", "360p"]) {
    await page.getByLabel("Quality").selectOption(quality);
    time = await page.locator("video").evaluate((video) => Number(Reflect.get(video, "currentTime")));
    await playsPast(page, Math.max(time, 320) + 1);
  }
});
