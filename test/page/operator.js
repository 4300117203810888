// An operator signs in, finds a title among 40,001, plays it, and reads a cluster with one node down.

import assert from "node:assert/strict";
import { clickMap, playsPast, shows, withPage } from "./open.js";

const [url = "", token = "", coordinator = ""] = process.argv.slice(2);

await withPage(async (page) => {
  await page.goto(`${url}/#title=t00001`);
  await shows(page, "#start", "signed URLs only");
  await page.goto(`${url}/#token=wrong`);
  await shows(page, "#sign-in-error", "does not accept");
  assert.ok(!page.url().includes("wrong"), "the token stays out of the address bar");

  await page.getByLabel("Admin token").fill(token);
  await page.getByRole("button", { name: "Sign in" }).click();
  await shows(page, "#matches", "top 50 of 40,001");
  await shows(page, "#figures", new RegExp(`Coordinator${coordinator}Epoch\\d+Nodes up2 / 3`));
  await shows(page, "#health", /^n\d: down$/);
  await shows(page, "#nodes .coordinator", coordinator);
  assert.equal(await page.locator("#nodes .down").count(), 1);

  await page.getByLabel("Search titles").fill("oludeniz");
  await page.getByRole("link", { name: "<img src=x onerror=alert(1)> Ölüdeniz" }).click();
  await shows(page, "#playing", "<img src=x");
  await shows(page, "#saved-share", /· [1-9]\d* encoding/);
  await playsPast(page, 1);
  await shows(page, "#saved-share", /^[1-9]\d* of 600 saved/);
  await shows(page, "#start-count", /starts and seeks: [1-9]/); // warm, if the cluster's guess outran the browser

  await clickMap(page, 0.8);
  await playsPast(page, 450);
  await shows(page, "#cold-starts", /cold p50 \d/);
  await page.getByLabel("Quality").selectOption("480p");
  await playsPast(page, 450, 480);

  await page.getByRole("button", { name: "Sign out" }).click();
  await page.locator("#catalog").waitFor({ state: "hidden" });
});
