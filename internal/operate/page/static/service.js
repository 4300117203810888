// The service in a few figures: who watches, what is sent and read, what the disks hold, and the last backup.

import { getTraffic, poll } from "./api.js";
import { ago, bytes, count, figure, find, say } from "./view.js";

/** @import { Cluster, Traffic } from "./api.js" */

/** Each refresh asks every node. */
const REFRESH_MS = 5000;

/** @type {{ cluster?: Cluster, traffic?: Traffic }} */
const known = {};

export function watchTraffic() {
  const refresh = async () => {
    const traffic = await getTraffic();
    say("service-note", traffic.unreached ? `without ${traffic.unreached.join(", ")}` : "", false);
    showService({ traffic });
  };
  poll(REFRESH_MS, refresh, (reason) => say("service-note", reason, true));
}

/** @param {typeof known} news */
export function showService(news) {
  const { cluster, traffic } = Object.assign(known, news);
  if (!cluster || !traffic) return;
  const { now, hours } = traffic;
  const rate = (/** @type {number} */ size) => bytes((8 * size) / now.seconds, "bit/s");
  const stored = cluster.nodes.reduce((sum, node) => sum + (node.stored_bytes ?? 0), 0);
  const backup = cluster.backups?.age === undefined ? "none" : ago(cluster.backups.age);
  find("service", HTMLDListElement).replaceChildren(
    figure("Viewers", count(Math.round(now.viewers))),
    figure("Sending", rate(now.sent_bytes)),
    figure("From sources", rate(now.source_bytes)),
    figure("Sent in 24 hours", bytes(hours.reduce((sum, hour) => sum + hour.sent_bytes, 0))),
    figure("On the disks", cluster.partial ? "unknown" : bytes(stored)),
    figure("Scheduled backup", backup, Boolean(cluster.backups?.failure)),
  );
}
