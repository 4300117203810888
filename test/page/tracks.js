// An operator chooses a film's language and subtitles, and keeps them through a change of quality.

import { playsPast, withPage } from "./open.js";

const [url = "", token = ""] = process.argv.slice(2);

await withPage(async (page) => {
  await page.goto(`${url}/#token=${token}&title=film`);
  await playsPast(page, 0.5);
  for (const choose of [
    async () => {
      await page.getByLabel("Language").selectOption({ index: 1 });
      await page.getByLabel("Subtitles").selectOption({ index: 2 });
    },
    () => page.getByLabel("Quality").selectOption("360p"),
  ]) {
    await Promise.all([page.waitForRequest(/audio2\/\d+\.m4s/), choose()]);
    await page.waitForFunction(() =>
      [...(document.querySelector("video")?.textTracks ?? [])].some(
        ({ mode, activeCues }) => mode === "showing" && /^Déjà/.test(Reflect.get(activeCues?.[0] ?? {}, "text")),
      ),
    );
  }
});
