// An operator watches the majority go and return, and then loses the node that serves the page.

import assert from "node:assert/strict";
import { ask, playsPast, shows, withPage } from "./open.js";

const [url = "", token = "", otherURL = ""] = process.argv.slice(2);

await withPage(async (page) => {
  await page.goto(`${url}/#token=${token}`);
  await shows(page, "#health", "Healthy");

  await ask("lose the majority");
  await shows(page, "#health", /The majority is lost.*n1 can't reach n2, n3/);
  await shows(page, "#figures", "Nodes in reach1 / 3");
  assert.deepEqual(await page.locator("#nodes .down").allInnerTexts(), ["n2", "n3"]);

  await page.getByRole("link", { name: "saved" }).click();
  await playsPast(page, 1);
  await page.getByRole("link", { name: "cold" }).click();
  await shows(page, "#start", "can't reach a coordinator that has a majority");

  await ask("regain it");
  await playsPast(page, 1);
  await shows(page, "#figures", "Nodes up3 / 3");
  await shows(page, "#health", /^No fault is known now, but \d+ viewer requests? went wrong in the last minute\.$/);
  await shows(page, "#problems", /\d+ viewer requests? in the last minute \(cold\) went wrong.*majority/);
  // Nothing but the memory of those refusals is left.
  await page.waitForFunction(() =>
    [...document.querySelectorAll("#problems li")].every((li) => li.textContent?.includes("in the last minute (cold)")),
  );
  assert.doesNotMatch(await page.locator("#start").innerText(), /Can't play/);

  await ask("kill the page's node");
  await shows(page, "#health", /No word from n1 since .* stale/);
  await shows(page, "#saved-share", "the node does not answer");
  assert.equal(await page.locator(".stale #figures").count(), 1);
  await page.getByRole("link", { name: "Open n2" }).click();
  await page.waitForURL(`${otherURL}/#title=cold`);
});
