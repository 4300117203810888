// The list of titles. The node searches, so the page never holds more than a screenful or two.

import { getTitle, liveIdOf, poll, reasonOf, search, signHere } from "./api.js";
import { stateOf } from "./status.js";
import { clock, count, find, make, say } from "./view.js";

const TYPING_PAUSE_MS = 120;
const REFRESH_MS = 2000;

const field = find("search", HTMLInputElement);
const filter = find("state", HTMLSelectElement);
const list = find("titles", HTMLOListElement);
let chosen = "";
let shown = "";
let typing = 0;

field.addEventListener("input", () => {
  clearTimeout(typing);
  typing = window.setTimeout(showCatalog, TYPING_PAUSE_MS);
});

filter.addEventListener("change", showCatalog);

// The list is one stop for the Tab key, and the arrow keys move within it.
list.addEventListener("keydown", (event) => {
  const links = [...list.querySelectorAll("a")];
  const at = links.findIndex((link) => link.matches(":focus"));
  const to = { ArrowDown: at + 1, ArrowUp: at - 1, Home: 0, End: links.length - 1 }[event.key];
  if (to === undefined) return;
  event.preventDefault();
  links[to]?.focus();
});
list.addEventListener("focusin", placeTabStop);

function placeTabStop() {
  const stop = list.querySelector("a:focus") ?? list.querySelector("a[aria-current]") ?? list.querySelector("a");
  for (const link of list.querySelectorAll("a")) link.tabIndex = link === stop ? 0 : -1;
}

/** Each poster is decoded from its source, so only those that come into view are fetched. */
const posters = new IntersectionObserver((entries) => {
  for (const { target, isIntersecting } of entries) {
    if (isIntersecting && target instanceof HTMLElement) showPoster(target).catch(() => {}); // the row does without
  }
});

/** @param {HTMLElement} poster */
async function showPoster(poster) {
  posters.unobserve(poster);
  const { path } = await signHere(poster.dataset.title ?? "");
  const url = new URL("poster.jpg?size=small", new URL(`.${path}`, location.href));
  poster.style.backgroundImage = `url("${url}")`;
}

/** Keeps the list up to date with imports. */
export const watchCatalog = () => poll(REFRESH_MS, showCatalog, () => {});

async function showCatalog() {
  const [words, state] = [field.value, filter.value];
  const isOutdated = () => words !== field.value || state !== filter.value;
  try {
    const { titles, matches } = await search(words, state);
    if (isOutdated()) return;
    say("matches", titles.length < matches ? `top ${titles.length} of ${count(matches)}` : `${matches} found`, false);
    if (shown === JSON.stringify(titles)) return;
    const live = await Promise.all(
      titles.map((title) => (title.live_revision ? getTitle(liveIdOf(title), []) : title)),
    );
    if (isOutdated()) return;
    shown = JSON.stringify(titles);
    const focused = list.querySelector("a:focus")?.getAttribute("data-id");
    posters.disconnect();
    list.replaceChildren(...titles.map((title, place) => row(title, live[place])));
    for (const link of list.querySelectorAll("a")) if (link.dataset.id === focused) link.focus();
    markChosen(chosen);
  } catch (error) {
    say("matches", reasonOf(error), true);
  }
}

/** @param {string} id */
export function markChosen(id) {
  chosen = id;
  for (const link of list.querySelectorAll("a")) link.ariaCurrent = link.dataset.id === id ? "true" : null;
  placeTabStop();
}

/**
 * @param {import("./api.js").Title} title
 * @param {import("./api.js").Title} live the revision that viewers get
 */
function row(title, live = title) {
  const state = stateOf(live);
  const details = make("small", "quiet", `${title.id} · ${clock(live.duration)}`);
  if (state !== "available") details.append(" · ", make("span", "bad", state));
  if (title.protected) details.append(" · protected");
  if (title.live_revision) details.append(` · revision ${title.revision} is staged`);
  const poster = make("span", "poster");
  poster.dataset.title = liveIdOf(title);
  if (state === "available") posters.observe(poster);
  const link = make("a", "", poster, make("bdi", "", title.name || title.id), details);
  link.href = `#${new URLSearchParams({ title: title.id })}`;
  link.dataset.id = title.id;
  return make("li", "", link);
}
