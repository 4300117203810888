// An operator with no way to the CDN plays a film in two languages. This prints whether a language can be chosen.

import { playsPast, withPage } from "./open.js";

const [url = "", token = ""] = process.argv.slice(2);

await withPage("offline", async (page) => {
  await page.goto(`${url}/#token=${token}&title=film`);
  await playsPast(page, 0.5);
  process.stdout.write(String(await page.getByLabel("Language").isVisible()));
});
