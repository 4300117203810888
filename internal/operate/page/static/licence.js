// Licences for a protected title, from the servers that the setting licence-server names.

import { getSettings, signedIn } from "./api.js";
import { find } from "./view.js";

/** @import { DRMSystemConfiguration, DRMSystemsConfiguration, ErrorData } from "hls.js" */

/** Each key system's name in a browser, and its KEYFORMAT in a playlist. */
const SYSTEMS = {
  widevine: { domain: "com.widevine.alpha", format: "urn:uuid:edef8ba9-79d6-4ace-a3c8-27dcd51d21ed" },
  playready: { domain: "com.microsoft.playready", format: "com.microsoft.playready" },
  clearkey: { domain: "org.w3.clearkey", format: "org.w3.clearkey" },
};

/** The page's policy was fixed when it loaded, and lets it call only these. */
const allowedSites = find("licence-sites", HTMLMetaElement).content.split(" ");

/** @param {string} playlist a multivariant one */
export const isProtected = (playlist) => playlist.includes("\n#EXT-X-SESSION-KEY:");

/**
 * Gives hls.js the servers for a playlist's key systems, or throws what the operator has to do first.
 * @param {string} playlist a multivariant one
 * @returns {Promise<DRMSystemsConfiguration>}
 */
export async function licenceServersFor(playlist) {
  const unmet = (/** @type {string} */ need) => new Error(`it is protected, and ${need}`);
  if (!signedIn()) throw unmet("you are not signed in");
  const named = (await getSettings()).settings.find(({ name }) => name === "licence-server")?.value ?? [];
  const offered = Object.entries(SYSTEMS).filter(([, { format }]) => playlist.includes(`KEYFORMAT="${format}"`));
  if (offered.length === 0) throw unmet("this page has none of its key systems");
  const servers = offered.flatMap(([name, { domain }]) => {
    const url = named.find((item) => item.startsWith(`${name}=`))?.slice(name.length + 1);
    return url ? [{ name, domain, url }] : [];
  });
  if (servers.length === 0) {
    const choices = offered.map(([name]) => `${name}=URL`).join(" or ");
    throw unmet(`needs a licence server. Run "wick config set licence-server" with ${choices}.`);
  }
  if (servers.some(({ url }) => !allowedSites.includes(new URL(url).origin)))
    throw unmet("its licence server is new. Reload this page.");
  return Object.fromEntries(
    servers.map(({ name, domain, url }) => [
      domain,
      { licenseUrl: url, ...(name === "clearkey" && { generateRequest: askByKeyId }) },
    ]),
  );
}

/**
 * Without this, hls.js asks a ClearKey server nothing, and waits for ever.
 * @type {NonNullable<DRMSystemConfiguration["generateRequest"]>}
 */
function askByKeyId(_type, _data, { decryptdata }) {
  const base64 = btoa(String.fromCharCode(...(decryptdata.keyId ?? [])));
  const kids = [base64.replaceAll("+", "-").replaceAll("/", "_").replaceAll("=", "")];
  return { initDataType: "keyids", initData: new TextEncoder().encode(JSON.stringify({ kids })).buffer };
}

/**
 * Says why the player got no key. The message of a failed request is not shown, since its URL may hold a token.
 * @param {ErrorData} fault
 */
export function whyNoKey({ details, response, error }) {
  if (details === "keySystemNoAccess") return "this browser has none of the key systems that have a licence server";
  if (details !== "keySystemLicenseRequestFailed") return `the licence does not let it play: ${error.message}`;
  if (response?.code) return `the licence server answered ${response.code}`;
  return "the licence server does not answer, or does not allow this page's origin";
}
