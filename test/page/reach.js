// An operator plays a saved title on the one survivor of three nodes, which holds only its opening.

import { ask, contented, playsPast, shows, withPage } from "./open.js";

const [url = "", token = "", elsewhere = ""] = process.argv.slice(2);

await withPage(async (page) => {
  await page.goto(`${url}/#token=${token}`);
  await shows(page, "#figures", "Nodes up3 / 3");

  await ask("lose the majority");
  await shows(page, "#health", "The majority is lost");
  await page.getByRole("link", { name: "film" }).click();
  await shows(page, "#saved-share", `80 of 80 saved, ${elsewhere} of them out of reach`);
  await playsPast(page, 5); // the survivor encodes the next segments again, and can't save them

  await ask("regain it");
  await shows(page, "#saved-share", "80 of 80 saved · ");
  await playsPast(page, 9);
  await contented(page);
});
