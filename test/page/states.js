// A title is withdrawn, embargoed, replaced and deleted while an operator watches it.

import assert from "node:assert/strict";
import { ask, clickMap, contented, playsPast, shows, until, withPage } from "./open.js";

const [url = "", token = ""] = process.argv.slice(2);

await withPage(async (page) => {
  await page.goto(`${url}/#token=${token}&title=film`);
  await playsPast(page, 0.5);
  await shows(page, "#saved-share", "of 600 saved");
  await clickMap(page, 0.5);
  await playsPast(page, 200);

  for (const [step, state, why, undo] of /** @type {const} */ ([
    ["withdraw", "withdrawn", "it is withdrawn", "release"],
    ["embargo", "embargoed", "it is under embargo until", "lift the embargo"],
  ])) {
    await ask(step);
    await shows(page, "#title-state", state);
    await shows(page, "#titles", state);
    await shows(page, "#start", `Can't play: ${why}`);
    await until(page, (now) => now.height === 0);
    await ask(undo);
    await shows(page, "#title-state", "available");
    await playsPast(page, 200);
    await contented(page);
  }

  await ask("replace");
  await shows(page, "#title-state", "revision 2, available");
  await until(page, (now) => now.going && Math.round(now.duration) === 800 && now.time < 200);

  await ask("delete");
  await shows(page, "#title-state", "it was deleted");
  await shows(page, "#start", "it was deleted");
  assert.equal(await page.locator("#saved-share").innerText(), "");
  await until(page, (now) => now.height === 0);
});
