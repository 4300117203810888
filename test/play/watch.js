// Usage: node watch.js PAGE_URL PLAYLIST_URL SEEK_TO
// Runs player.js in the page, and prints what it saw as JSON.
import { launch } from "../browser/chromium.js";

const [pageURL = "", playlistURL = "", seekTo = ""] = process.argv.slice(2);
const browser = await launch();
try {
  const page = await browser.newPage();
  await page.goto(pageURL);
  const seen = await page.evaluate(
    ({ module, url, time }) => import(module).then((player) => player.watch(url, time)),
    { module: "/player.js", url: playlistURL, time: Number(seekTo) },
  );
  console.log(JSON.stringify(seen));
} finally {
  await browser.close();
}
