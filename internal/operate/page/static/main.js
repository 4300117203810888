// Wires the page. The URL's fragment holds its state: #title=ID, and once, token=TOKEN.

import { session, signedIn, signIn, signOut } from "./api.js";
import { markChosen, watchCatalog } from "./catalog.js";
import { watchCluster } from "./cluster.js";
import { describeTitle, watchDetails } from "./details.js";
import { play } from "./player.js";
import { mapTitle, watchSegments } from "./segments.js";
import { watchTraffic } from "./service.js";
import { watchStarts } from "./starts.js";
import { find, say } from "./view.js";

const form = find("sign-in", HTMLFormElement);
const tokenField = find("token", HTMLInputElement);
const signOutButton = find("sign-out", HTMLButtonElement);

const fragment = () => new URLSearchParams(location.hash.slice(1));

/** Takes a token out of the address bar, where it would be copied along with a link. */
function takeToken() {
  const state = fragment();
  const token = state.get("token");
  if (token === null) return false;
  state.delete("token");
  history.replaceState(null, "", `#${state}`);
  signIn(token);
  return true;
}

let opened = false;

function showTitle() {
  opened = true;
  const id = fragment().get("title");
  if (!id) return;
  markChosen(id);
  mapTitle(id);
  describeTitle(id);
  play(id);
}

/** @param {string} [refusal] */
function showSession(refusal) {
  document.body.classList.toggle("signed-out", !signedIn());
  form.hidden = signedIn();
  signOutButton.hidden = !signedIn();
  say("sign-in-error", refusal ?? "");
  say("health", "");
  document.body.classList.remove("stale");
  if (refusal) tokenField.focus();
  // Only signing in can change whether the title plays.
  if (signedIn() || !opened) showTitle();
}

form.addEventListener("submit", (event) => {
  event.preventDefault();
  signIn(tokenField.value.trim());
  form.reset();
});
// Choosing the present title again changes no address, so nothing else would hear of it.
find("titles", HTMLOListElement).addEventListener("click", ({ target }) => {
  if (target instanceof Element && target.closest("a")?.dataset.id === fragment().get("title")) showTitle();
});
signOutButton.addEventListener("click", () => signOut());
session.addEventListener("change", (event) => showSession(event instanceof CustomEvent ? event.detail : ""));
addEventListener("hashchange", () => takeToken() || showTitle());

if (!takeToken()) showSession();
watchCatalog();
watchCluster();
watchDetails();
watchSegments();
watchTraffic();
watchStarts();
