// The admin API, and the token that opens it. The types follow internal/operate/api.

/**
 * @typedef {{ playback: number, lookahead: number, prewarm: number }} ByClass
 * @typedef {{ id: string, name: string, revision: number, state: string, duration: number, segments: number,
 *   available_from?: string, available_until?: string, staged?: boolean, live_revision?: number,
 *   protected?: boolean, keys?: object[] }} Title
 * @typedef {Title & { segment_duration: number, saved: Record<string, string>,
 *   tracks: { id: string, rendition: string, kind: string, standby?: boolean, language?: string }[],
 *   out_of_reach?: Record<string, number[]>, prepared?: { form: string, offered: boolean }[] }} SavedTitle
 * @typedef {SavedTitle & { source?: string, profile?: string,
 *   usage: { disk_bytes: number, archive_bytes: number, last_played?: string } }} UsedTitle
 * @typedef {{ seconds: number, viewers: number, sent_bytes: number, source_bytes: number }} Period
 * @typedef {{ now: Period, hours: Period[], unreached?: string[] }} Traffic
 * @typedef {{ rendition: string, index: number, class: string, node?: string }} Job
 * @typedef {{ id: string, host: string, url: string, up: boolean, slots: number, busy: ByClass, copies: number,
 *   draining?: boolean, fault?: string, notice?: string, disk_tight?: boolean, stored_bytes?: number }} Node
 * @typedef {{ slots: number, busy: ByClass, out_of_service: number }} Fleet
 * @typedef {{ node: string, coordinator: string, epoch: number, nodes_up: number, leases: number,
 *   under_replicated: number, saved_segments: number, warming: string[], workers: number, fleet: Fleet,
 *   queued: ByClass, claimed: number, nodes: Node[], partial?: string, unreached?: string[],
 *   shares?: object[], attention?: string[], setbacks?: { count: number }[], backups?: { age?: number, failure?: string } }} Cluster
 * @typedef {{ count: number, p50: number, p99: number }} Percentiles
 * @typedef {{ cold: Percentiles, warm: Percentiles }} StartTimes
 * @typedef {StartTimes & { steps: StartTimes[], step: number, nodes_missing: number }} Starts
 */

const TOKEN_KEY = "wick-token";
const TIMEOUT_MS = 5000;
const WRONG_TOKEN = "The cluster does not accept that token.";
export const NO_ANSWER = "the node does not answer";

/** Fires "change" when the token is set or dropped. */
export const session = new EventTarget();

export const signedIn = () => sessionStorage.getItem(TOKEN_KEY) !== null;

/** An answer that is not what was asked for, in the node's own words. */
export class Refusal extends Error {
  /**
   * @param {number} status
   * @param {string} words
   */
  constructor(status, words) {
    super(words);
    this.status = status;
  }
}

/** @param {Response} response */
export async function wordsOf(response) {
  const json = response.headers.get("Content-Type")?.includes("json");
  return String(
    (json ? (await response.json()).error : await response.text()) || `the node answered ${response.status}`,
  );
}

/**
 * Says what went wrong. A browser's own words for a silent node, such as "Failed to fetch", tell nothing.
 * @param {unknown} error
 */
export function reasonOf(error) {
  if (!(error instanceof Error)) return String(error);
  return error instanceof TypeError || error.name === "TimeoutError" ? NO_ANSWER : error.message;
}

/**
 * Signs in if the node accepts the token, and else says why not.
 * @param {string} token
 */
export async function signIn(token) {
  if (!isSecureContext)
    return signOut("The token would travel in clear. Open this page over https, or through a tunnel to localhost.");
  if (!/^[!-~]+$/.test(token))
    return signOut(`${WRONG_TOKEN} It has a character that no token has, such as a curly quote.`);
  try {
    await call("node", undefined, token);
  } catch (error) {
    if (!(error instanceof Refusal)) return signOut("The node does not answer.");
    if (error.status === 403) return signOut(`This page needs the admin token, and the node says: ${error.message}`);
    return signOut(error.status === 401 ? WRONG_TOKEN : `The token can't be checked: ${error.message}`);
  }
  sessionStorage.setItem(TOKEN_KEY, token);
  session.dispatchEvent(new CustomEvent("change"));
}

/** @param {string} [reason] */
export function signOut(reason) {
  sessionStorage.removeItem(TOKEN_KEY);
  session.dispatchEvent(new CustomEvent("change", { detail: reason }));
}

/**
 * @template Reply
 * @param {string} path
 * @param {object} [body]
 * @returns {Promise<Reply>}
 */
async function call(path, body, token = sessionStorage.getItem(TOKEN_KEY)) {
  const response = await fetch(`api/v1/${path}`, {
    method: body ? "POST" : "GET",
    headers: { Authorization: `Bearer ${token}` },
    body: body ? JSON.stringify(body) : null,
    signal: AbortSignal.timeout(TIMEOUT_MS),
  });
  if (response.status === 401 && token === sessionStorage.getItem(TOKEN_KEY)) signOut(WRONG_TOKEN);
  if (!response.ok) throw new Refusal(response.status, await wordsOf(response));
  return response.json();
}

/** @type {() => Promise<Cluster>} */
export const getCluster = () => call("cluster?health=1");

/** @type {() => Promise<{ settings: { name: string, value: string[] }[] }>} */
export const getSettings = () => call("config");

/** @type {() => Promise<Starts>} */
export const getStarts = () => call("starts");

/** @type {() => Promise<Traffic>} */
export const getTraffic = () => call("traffic");

/** An empty state stands for all. @type {(words: string, state: string) => Promise<{ titles: Title[], matches: number }>} */
export const search = (words, state) => call(`search?stale=1&state=${state}&q=${encodeURIComponent(words)}`);

/** @type {(id: string) => Promise<UsedTitle>} */
export const getUsage = (id) => call(`titles/${encodeURIComponent(id)}?stale=1&usage=1`);

/** @type {(id: string, down: string[]) => Promise<SavedTitle>} */
export const getTitle = (id, down) => call(`titles/${encodeURIComponent(id)}?stale=1&down=${down}`);

/**
 * The API's name for what viewers get of a title. Its plain id stands for the newest revision, which may be staged.
 * @param {Title} title
 */
export const liveIdOf = (title) => (title.live_revision ? `${title.id}~${title.live_revision}` : title.id);

/** @type {(id: string) => Promise<{ jobs: Job[] }>} */
export const getJobs = (id) => call(`titles/${encodeURIComponent(id)}/jobs`);

/** Gives a title's signed path for this node alone. @type {(id: string) => Promise<{ path: string }>} */
export const signHere = (id) => call(`titles/${encodeURIComponent(id)}/preview`);

/**
 * Gives a title's signed path: one for every node, or without a majority, one for this node alone.
 * @type {(id: string) => Promise<{ path: string }>}
 */
export const sign = (id) =>
  call("sign", { id }).catch(async (error) => {
    if (error.status !== 503) throw error;
    return signHere(liveIdOf(await getTitle(id, [])));
  });

/**
 * Runs a refresh again and again, while someone is signed in and can see the page.
 * @param {number} everyMs
 * @param {() => Promise<void>} refresh
 * @param {(reason: string, isRefusal: boolean) => void} failed
 */
export async function poll(everyMs, refresh, failed) {
  for (;;) {
    const active = signedIn() && !document.hidden;
    if (active) await refresh().catch((error) => failed(reasonOf(error), error instanceof Refusal));
    await new Promise((resolve) => setTimeout(resolve, active ? everyMs : 200));
  }
}
