// A viewer with no token follows the link that "wick up" prints.

import assert from "node:assert/strict";
import { playsPast, shows, withPage } from "./open.js";

const [url = ""] = process.argv.slice(2);

await withPage(async (page) => {
  await page.goto(`${url}/#title=t00001`);
  await playsPast(page, 1);
  assert.ok(await page.locator("#nodes").isHidden());

  await page.goto(`${url}/#title=missing`);
  await shows(page, "#start", "no such title");
});
