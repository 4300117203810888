// Usage: node play.js PAGE_URL PLAYER [TITLE]
// Plays the page's title in hls.js or Shaka until its last segment is buffered. The players keep their own
// adaptation, and only their buffers are set, to the 30 s of wick's standard viewers.
import { launch } from "../browser/chromium.js";

const [pageURL = "", player = "", title = "film"] = process.argv.slice(2);
const browser = await launch();
try {
  const page = await browser.newPage();
  await page.goto(pageURL);
  await page.addScriptTag({ url: `/players/${player}` });
  await page.evaluate(
    async ([name, url]) => {
      const video = document.body.appendChild(document.createElement("video"));
      video.autoplay = true;
      if (name === "hls.js") {
        const hls = new (Reflect.get(window, "Hls"))({ maxMaxBufferLength: 30 });
        hls.attachMedia(video);
        hls.loadSource(url);
      } else {
        const shaka = new (Reflect.get(window, "shaka").Player)();
        // A busy test machine drops frames, which says nothing of the link.
        shaka.configure({ streaming: { bufferingGoal: 30 }, abr: { droppedFrames: false } });
        await shaka.attach(video);
        await shaka.load(url);
      }
    },
    [player, `/titles/${title}/master.m3u8`],
  );
  await page.waitForFunction(
    () => {
      const video = document.querySelector("video");
      return video?.buffered.length && video.buffered.end(video.buffered.length - 1) > video.duration - 1;
    },
    null,
    { timeout: 170_000, polling: 200 },
  );
} finally {
  await browser.close();
}
