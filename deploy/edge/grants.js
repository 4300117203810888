// The check of a grant, as internal/serve/signing makes it. TestTheEdgeJudgesAGrantAsANodeDoes holds the two together.

/**
 * @typedef {object} Grant
 * @property {string} signed the text that the MAC covers, before the title's id
 * @property {string} mac
 * @property {string} key
 * @property {number} expires
 * @property {boolean} preview
 * @property {number} maxHeight 0 for none
 * @property {string} token the id of the token that asked for it, if one did
 * @property {string} subject in base64url, if there is one
 * @property {number} signedAt
 */

/**
 * What a node says of keys and revocations. Times are Unix seconds.
 * @typedef {object} Rules
 * @property {{ id: string, secret: string, retires: number }[]} keys
 * @property {Record<string, number>} tokens when each revoked token's URLs end
 * @property {Record<string, number>} subjects the latest revoked accounts' cutoffs
 * @property {number} complete_from no cutoff after this is left out of subjects
 */

/** @typedef {{ waitUntil(work: Promise<unknown>): void }} Context */

const TERMS =
  /^v1(-preview)?(?:-([1-9]\d{0,8})p)?(?:-min[1-9]\d{0,8})?(?:-low)?(?:-by([0-9a-f]{16}))?(?:-at(0|[1-9]\d{0,10})-for([\w-]{2,171}))?$/;
const GRANT = /^(([^.]+)\.([0-9a-f]{8})\.([1-9]\d{0,10}))\.([\w-]{22})$/;

/**
 * Reads the part of a path after /s/, without checking it. It gives nothing for a form that it does not know.
 * @param {string} text
 * @returns {Grant | undefined}
 */
export function parseGrant(text) {
  const [, signed = "", field = "", key = "", expires, mac = ""] = GRANT.exec(text) ?? [];
  const terms = TERMS.exec(field);
  if (!terms) {
    return undefined;
  }
  const [, preview, height = 0, token = "", signedAt = 0, subject = ""] = terms;
  return {
    signed,
    mac,
    key,
    expires: Number(expires),
    preview: Boolean(preview),
    maxHeight: Number(height),
    token,
    subject,
    signedAt: Number(signedAt),
  };
}

/**
 * Says when a grant ends, or why it is refused. It gives nothing if only a node can tell.
 * @param {Rules} rules
 * @param {Grant} grant
 * @param {string} title
 * @param {number} now
 * @returns {Promise<{ ends: number } | { refusal: string } | undefined>}
 */
export async function judge(rules, grant, title, now) {
  if (grant.expires <= now) {
    return { refusal: "the URL has expired" };
  }
  const keys = rules.keys.filter((key) => key.id === grant.key && now < (key.retires || Infinity));
  if (keys.length === 0) {
    return undefined; // it may be newer than the rules
  }
  const matches = await Promise.all(keys.map((key) => hasSigned(key.secret, grant, title)));
  const key = keys[matches.indexOf(true)];
  if (!key) {
    return { refusal: "the URL's signature is not valid" };
  }
  const tokenEnds = rules.tokens[grant.token] ?? Infinity;
  if (tokenEnds <= now) {
    return { refusal: "the token that signed the URL was revoked" };
  }
  if (grant.subject) {
    const id = await subjectID(grant.subject);
    if (id && grant.signedAt < (rules.subjects[id] ?? 0)) {
      return { refusal: "the account's URLs were revoked after this one was signed" };
    }
    if (!id || grant.signedAt < rules.complete_from) {
      return undefined;
    }
  }
  return { ends: Math.min(grant.expires, key.retires || Infinity, tokenEnds) };
}

/**
 * @param {string} secret in base64
 * @param {Grant} grant
 * @param {string} title
 */
async function hasSigned(secret, grant, title) {
  const key = await crypto.subtle.importKey("raw", bytesOf(secret), { name: "HMAC", hash: "SHA-256" }, false, ["sign"]);
  const mac = await crypto.subtle.sign("HMAC", key, new TextEncoder().encode(`${grant.signed}/${title}`));
  const expected = base64url(new Uint8Array(mac, 0, 16));
  let difference = 0; // every letter is compared, so that the time tells nothing
  for (let i = 0; i < expected.length; i++) {
    difference |= expected.charCodeAt(i) ^ grant.mac.charCodeAt(i);
  }
  return difference === 0;
}

/**
 * Gives the name under which a subject is revoked, or nothing if a node would not take the subject.
 * @param {string} encoded
 */
async function subjectID(encoded) {
  try {
    const bytes = bytesOf(encoded);
    if (base64url(bytes) !== encoded || /\p{Cc}/u.test(new TextDecoder("utf-8", { fatal: true }).decode(bytes))) {
      return undefined;
    }
    const digest = new Uint8Array(await crypto.subtle.digest("SHA-256", bytes), 0, 12);
    return Array.from(digest, (byte) => byte.toString(16).padStart(2, "0")).join("");
  } catch {
    return undefined;
  }
}

/** @param {string} text in base64 or base64url */
function bytesOf(text) {
  return Uint8Array.from(atob(text.replaceAll("-", "+").replaceAll("_", "/")), (letter) => letter.charCodeAt(0));
}

/** @param {Uint8Array} bytes */
function base64url(bytes) {
  return btoa(String.fromCharCode(...bytes))
    .replaceAll("+", "-")
    .replaceAll("/", "_")
    .replaceAll("=", "");
}

/** Keeps the rules in memory, since they hold the signing keys. No request waits for them. */
export class Rulebook {
  /** @type {Rules | undefined} */
  #rules;
  /** When the request that brought the rules was sent, in milliseconds. They are no older than that. */
  #asOf = 0;
  #lastAsked = 0;

  /**
   * Gives the rules if they are recent enough, and renews them in the background after half of that time.
   * @param {number} trust in seconds
   * @param {() => Promise<Response>} ask
   * @param {Context} context
   */
  current(trust, ask, context) {
    const now = Date.now();
    const age = (now - this.#asOf) / 1000;
    if (trust > 0 && age >= trust / 2 && now - this.#lastAsked >= trust * 100) {
      this.#lastAsked = now;
      context.waitUntil(this.#renew(now, ask));
    }
    return age < trust ? this.#rules : undefined;
  }

  /**
   * @param {number} asked
   * @param {() => Promise<Response>} ask
   */
  async #renew(asked, ask) {
    const reply = await ask();
    if (reply.status !== 200) {
      console.error(`wick gave no rules, so a node must approve each viewer: ${reply.status} ${await reply.text()}`);
      return;
    }
    const rules = /** @type {Rules} */ (await reply.json());
    if (asked > this.#asOf) {
      this.#rules = rules;
      this.#asOf = asked;
    }
  }
}
