// Reads viewings as lines of JSON, plays each in a fresh profile of one Chromium, and prints what was seen.
import { createInterface } from "node:readline";
import { launch } from "../../test/browser/chromium.js";

const browser = await launch();
try {
  for await (const line of createInterface({ input: process.stdin })) {
    const viewing = JSON.parse(line);
    const page = await browser.newPage();
    await page.goto(new URL(viewing.url).origin);
    const call = { module: "/bench/realvideo/viewing.js", viewing };
    const seen = await page.evaluate(({ module, viewing }) => import(module).then((m) => m.view(viewing)), call);
    await page.close();
    console.log(JSON.stringify(seen));
  }
} finally {
  await browser.close();
}
