// wick's edge function. It runs in front of a CDN's cache, and lets all viewers share one copy of each segment,
// whatever their signed URLs say. docs/viewers/edge.md has the steps, and internal/serve/origin/edge.go the other side.
//
// It takes the grant out of the path, so the cache can no longer tell who may have a file. Two rules make up for that:
//
//   - The path that the cache sees has a secret in it. A viewer who gets around this function finds nothing.
//   - A shared file is passed on only with an approval of its track that a node gave within the time of trust. If
//     this function has checked the grant, all viewers share that approval. If it can't, a node approves this very grant.
//
// In every other case a node answers the viewer itself.

import { judge, parseGrant, Rulebook } from "./grants.js";

/**
 * @typedef {object} Settings
 * @property {string} WICK_TOKEN a token with the role edge
 * @property {string} [WICK_ORIGIN] where the cache fetches from, if that is not the viewer's own host
 * @property {string} [WICK_TRUST_SECONDS] how long a node's word counts
 */

/**
 * Times are Unix seconds, or 0 for none.
 * @typedef {{ lines: number, title_ends: number, url_ends: number, sites?: string[] }} Approval
 */

/** @typedef {import("./grants.js").Context} Context */

const DEFAULT_TRUST = 30;
const LONGEST_TRUST = 300;
const YEAR = 365 * 24 * 3600;
const NEVER_STORE = "no-store, private, max-age=0";

/** A signed path of a file in a track's folder: the grant, that folder, the title's id and the file's name. */
const TRACK_FILE = /^\/s\/([\w.-]+)(\/titles\/([\w.-]+)(?:~[\w.~-]*)?\/(?!viewer\/)[\w-]+\/)(?!approval$)([\w.-]+)$/;

const rulebook = new Rulebook();

export default {
  /**
   * @param {Request} request
   * @param {Settings} settings
   * @param {Context} context
   * @returns {Promise<Response>}
   */
  async fetch(request, settings, context) {
    const url = new URL(request.url);
    if (!/^\/(s\/(?!edge\.)|titles\/)/.test(url.pathname)) {
      return refusal(404, "no such path: start at /titles/{id}/master.m3u8");
    }
    const origin = await Origin.of(request, settings);
    return serve(request, origin, context).catch(() => refusal(503, "no node answered"));
  },
};

/**
 * @param {Request} request
 * @param {Origin} origin
 * @param {Context} context
 */
async function serve(request, origin, context) {
  const [, token = "", folder = "", title = "", name = ""] = TRACK_FILE.exec(origin.url.pathname) ?? [];
  const grant = parseGrant(token);
  if (!grant || grant.preview || !["GET", "HEAD"].includes(request.method)) {
    return origin.passOn();
  }

  const rules = rulebook.current(origin.trust, () => origin.rules(), context);
  const verdict = rules && (await judge(rules, grant, title, now()));
  if (verdict && "refusal" in verdict) {
    return refusal(403, verdict.refusal);
  }

  const [approval, reply] = await Promise.all([
    origin.approval(token, folder, verdict !== undefined),
    origin.sharedFile(token, folder + name),
  ]);
  const isAboutTheFile = reply.ok || [304, 412, 416].includes(reply.status);
  if (!isAboutTheFile) {
    return reply; // a node's refusal or redirect
  }
  const ends = approval ? Math.min(verdict?.ends ?? approval.url_ends, approval.title_ends || Infinity) : 0;
  if (!approval || ends <= now()) {
    await reply.body?.cancel();
    return origin.passOn();
  }
  if (grant.maxHeight && approval.lines > grant.maxHeight) {
    await reply.body?.cancel();
    return refusal(403, "the URL's signature does not allow so large a picture");
  }
  const own = forOneViewer(reply, ends);
  shareWith(own.headers, request.headers.get("Origin") ?? "", approval.sites ?? []);
  return own;
}

/** The nodes, as one request reaches them through the cache. */
class Origin {
  /**
   * @param {Request} request
   * @param {Settings} settings
   */
  static async of(request, settings) {
    const digest = await crypto.subtle.digest("SHA-256", new TextEncoder().encode(`cache key ${settings.WICK_TOKEN}`));
    const secret = Array.from(new Uint32Array(digest, 0, 4), (word) => word.toString(16).padStart(8, "0")).join("");
    return new Origin(request, settings, secret);
  }

  /**
   * @param {Request} request
   * @param {Settings} settings
   * @param {string} secret
   */
  constructor(request, settings, secret) {
    this.request = request;
    this.url = new URL(request.url);
    this.base = new URL(settings.WICK_ORIGIN ?? this.url).origin;
    this.sharedRoot = `${this.base}/s/edge.${secret}`;
    this.credential = { "X-Wick-Edge": settings.WICK_TOKEN };
    this.trust = Number(settings.WICK_TRUST_SECONDS ?? DEFAULT_TRUST);
    if (!settings.WICK_TOKEN || !(this.trust >= 0 && this.trust <= LONGEST_TRUST)) {
      throw new Error(`set WICK_TOKEN, and keep WICK_TRUST_SECONDS from 0 to ${LONGEST_TRUST}`);
    }
  }

  /**
   * Has a node answer the viewer's own URL. That never goes with the token, since a node or a proxy may read a path
   * otherwise than this function does. Any value of the header makes the reply uncacheable.
   */
  passOn() {
    const headers = { "X-Wick-Edge": "viewer" };
    return this.#forward(this.base + this.url.pathname + this.url.search, headers, { cache: "no-store" });
  }

  /**
   * Asks the cache for a file, by a URL that is the same for all viewers.
   * @param {string} token
   * @param {string} path
   */
  sharedFile(token, path) {
    return this.#forward(
      this.sharedRoot + path,
      { ...this.credential, "X-Wick-Grant": token, "X-Wick-Query": this.url.search.slice(1) },
      CACHED,
    );
  }

  /**
   * Gives nothing unless a node allows the track. The URL changes with each period of trust, so no cache can keep an
   * approval in use for longer. Each track's periods begin at another moment, or all would be renewed at once.
   * @param {string} token
   * @param {string} folder
   * @param {boolean} isChecked whether the grant is known to be good
   * @returns {Promise<Approval | undefined>}
   */
  async approval(token, folder, isChecked) {
    const headers = { ...this.credential, "X-Wick-Grant": token };
    const offset = [...folder].reduce((sum, letter) => (sum * 31 + letter.charCodeAt(0)) % 1_000_003, 0);
    const period = Math.floor((now() + offset) / this.trust);
    const reply = await (this.trust === 0
      ? fetch(`${this.base}/s/${token}${folder}approval`, { headers, cache: "no-store" })
      : fetch(`${this.sharedRoot}.${this.trust}.${period}${isChecked ? "" : `.${token}`}${folder}approval`, {
          headers,
          ...CACHED,
        }));
    if (reply.status === 200) {
      return /** @type {Promise<Approval>} */ (reply.json());
    }
    await reply.body?.cancel();
    return undefined;
  }

  /** Asks a node for the keys, and for what was revoked. */
  rules() {
    const signal = AbortSignal.timeout(10_000);
    return fetch(`${this.sharedRoot}/rules`, {
      headers: this.credential,
      cache: "no-store",
      redirect: "manual",
      signal,
    });
  }

  /**
   * Sends the viewer's request to another URL, without the headers that a node believes of a proxy.
   * @param {string} to
   * @param {Record<string, string>} added
   * @param {RequestInit} options
   */
  #forward(to, added, options) {
    const own = [...this.request.headers].filter(([name]) => !name.startsWith("x-wick-"));
    const headers = [...own, ...Object.entries(added)];
    return fetch(to, {
      method: this.request.method,
      headers,
      redirect: "manual",
      signal: this.request.signal,
      ...options,
    });
  }
}

/** Without this, Cloudflare keeps only files with certain extensions. It still obeys Cache-Control. */
const CACHED = /** @type {RequestInit} */ ({ cf: { cacheEverything: true } });

/** @returns {number} Unix seconds */
function now() {
  return Date.now() / 1000;
}

/**
 * Keeps any cache after this function from sharing a file, or from keeping it once the viewer's URL has ended.
 * @param {Response} shared
 * @param {number} ends
 */
function forOneViewer(shared, ends) {
  const reply = new Response(shared.body, shared);
  const mayKeep = shared.status < 400 && !shared.headers.get("Cache-Control")?.includes("no-store");
  const seconds = Math.min(YEAR, Math.floor(ends - now()));
  reply.headers.set("Cache-Control", mayKeep ? `private, max-age=${seconds}, immutable` : NEVER_STORE);
  reply.headers.delete("Age");
  reply.headers.delete("Expires");
  return reply;
}

/**
 * Answers a page as a node would now. The sites that may send cookies can have changed since the file was cached.
 * @param {Headers} headers
 * @param {string} site
 * @param {string[]} allowed
 */
function shareWith(headers, site, allowed) {
  const isAllowed = allowed.includes(site);
  headers.set("Access-Control-Allow-Origin", isAllowed ? site : "*");
  headers.set("Timing-Allow-Origin", isAllowed ? site : "*");
  headers.delete("Access-Control-Allow-Credentials");
  if (isAllowed) {
    headers.set("Access-Control-Allow-Credentials", "true");
  }
  if (allowed.length > 0 && !headers.get("Vary")?.includes("Origin")) {
    headers.append("Vary", "Origin");
  }
}

/**
 * @param {number} status
 * @param {string} message
 */
function refusal(status, message) {
  const headers = { "Cache-Control": NEVER_STORE, "Access-Control-Allow-Origin": "*" };
  const hint = status === 503 && { "Retry-After": "1", "Access-Control-Expose-Headers": "Retry-After" };
  return new Response(`${message}\n`, { status, headers: { ...headers, ...hint } });
}
