// An outage outlasts the read lease, so that the page's node answers no token.

import assert from "node:assert/strict";
import { ask, shows, withPage } from "./open.js";

const [url = "", token = ""] = process.argv.slice(2);

await withPage(async (page) => {
  await page.goto(`${url}/#token=${token}`);
  await shows(page, "#health", "Healthy");
  await ask("lose the majority");
  for (const step of [async () => {}, () => page.reload()]) {
    await step();
    await shows(page, "#health", "The majority is lost: n1 reaches no majority");
    await shows(page, "#problems", "The majority is lost");
    assert.equal(await page.getByRole("link", { name: "Open n" }).count(), 0);
  }
  await ask("regain it");
  await shows(page, "#health", "Healthy");
});
