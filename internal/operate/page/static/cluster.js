// The cluster: who coordinates, what each node's slots are doing, what waits, and what is wrong.

import { getCluster, poll } from "./api.js";
import { showService } from "./service.js";
import { count, figure, find, make, percent, say } from "./view.js";

/** @import { Cluster, Fleet, Node } from "./api.js" */

const REFRESH_MS = 1000;
const CLASSES = /** @type {const} */ (["playback", "lookahead", "prewarm"]);
/** Above so many nodes, tiles are too small for names. */
const MOST_NAMED = 24;

const tiles = find("nodes", HTMLUListElement);
/** The last word from the node. @type {{ cluster: Cluster, at: Date } | undefined} */
let last;
/** The node whose details are shown. */
let picked = "";

export function watchCluster() {
  poll(REFRESH_MS, refresh, showStale);
}

/** The ids of the nodes that are down, or that this one can't reach. */
export const nodesDown = () => last?.cluster.nodes.filter((node) => !node.up).map((node) => node.id) ?? [];

async function refresh() {
  const cluster = await getCluster();
  if (cluster.partial) {
    // With no coordinator to say who is up, the node tells whom it can reach itself.
    for (const node of cluster.nodes) node.up = !cluster.unreached?.includes(node.id);
    cluster.nodes_up = cluster.nodes.filter((node) => node.up).length;
  }
  last = { cluster, at: new Date() };
  document.body.classList.remove("stale");
  show(cluster);
}

/**
 * @param {string} reason
 * @param {boolean} isRefusal
 */
function showStale(reason, isRefusal) {
  const list = find("problems", HTMLUListElement);
  list.classList.remove("known");
  if (isRefusal && /^n\d+ reaches no majority/.test(reason)) {
    // The node is alive, but without a read lease it tells a token nothing more.
    const words = `The majority is lost: ${reason}`;
    say("health", words, true);
    if (list.textContent !== words) list.replaceChildren(make("li", "", words));
    find("elsewhere", HTMLElement).replaceChildren();
    return document.body.classList.add("stale");
  }
  if (!last) return say("health", `No word from this node: ${reason}`, true);
  const { cluster, at } = last;
  say(
    "health",
    `No word from ${cluster.node} since ${at.toLocaleTimeString()}, so these figures are stale: ${reason}`,
    true,
  );
  const others = cluster.nodes.filter((node) => node.id !== cluster.node && /^https?:/.test(node.url));
  const links = others
    .sort((a, b) => Number(b.up) - Number(a.up))
    .slice(0, 3)
    .map((node) => Object.assign(make("a", "", `Open ${node.id}`), { href: `${node.url}/${location.hash}` }));
  const elsewhere = find("elsewhere", HTMLElement);
  if (!document.body.classList.contains("stale") || !elsewhere.hasChildNodes()) elsewhere.replaceChildren(...links);
  document.body.classList.add("stale");
}

/**
 * The gravest problem. A setback's cause may have passed, so it is never the headline.
 * @param {Cluster} cluster
 */
function headlineOf({ attention = [], setbacks = [] }) {
  const onlySetbacks = setbacks.length > 0 && setbacks.length === attention.length;
  if (!onlySetbacks) return attention[0] ?? "Healthy";
  const requests = setbacks.reduce((sum, setback) => sum + setback.count, 0);
  const noun = requests === 1 ? "request" : "requests";
  return `No fault is known now, but ${count(requests)} viewer ${noun} went wrong in the last minute.`;
}

/** @param {Cluster} cluster */
function show(cluster) {
  const problems = cluster.attention ?? [];
  say("health", headlineOf(cluster), problems.length > 0);
  const list = find("problems", HTMLUListElement);
  list.classList.add("known");
  // Left alone, the text can be selected and copied.
  if (list.textContent !== problems.join("")) list.replaceChildren(...problems.map((words) => make("li", "", words)));
  say("served-by", `served by ${cluster.node}`);
  const warming = cluster.warming.length > 0 ? `warming ${count(cluster.warming.length)} pinned` : "";
  const more = problems.length > 1 ? `${problems.length} problems, worst first` : "";
  say("prewarm", [more, warming].filter(Boolean).join(" · "));

  find("figures", HTMLDListElement).replaceChildren(
    figure("Coordinator", cluster.coordinator || "none", !cluster.coordinator),
    figure("Epoch", count(cluster.epoch)),
    figure(
      cluster.partial ? "Nodes in reach" : "Nodes up",
      `${cluster.nodes_up} / ${cluster.nodes.length}`,
      cluster.nodes_up < cluster.nodes.length,
    ),
    ...(cluster.workers > 0 ? [figure("Workers", count(cluster.workers), cluster.fleet.out_of_service > 0)] : []),
    ...(cluster.shares ? [figure("Shares", count(cluster.shares.length))] : []),
    figure("Segments saved", count(cluster.saved_segments)),
    figure("Leases", cluster.partial ? "unknown" : count(cluster.leases)),
    figure("To repair", cluster.partial ? "unknown" : count(cluster.under_replicated), cluster.under_replicated > 0),
  );
  showSlots(cluster);
  showService({ cluster });
}

/** @param {Cluster} cluster */
function showSlots(cluster) {
  const live = [...cluster.nodes.filter((node) => node.up), cluster.fleet];
  const total = (/** @type {(node: Node | Fleet) => number} */ of) =>
    count(live.reduce((sum, node) => sum + of(node), 0));
  say(
    "slots-used",
    cluster.partial ? "use unknown" : `viewers need ${percent(cluster.claimed)} of ${total((node) => node.slots)}`,
  );
  find("classes", HTMLTableElement).hidden = Boolean(cluster.partial);
  find("classes", HTMLTableElement).replaceChildren(
    make("tr", "", make("td", ""), ...CLASSES.map((name) => make("th", name, name))),
    make(
      "tr",
      "",
      make("th", "", "Slots in use"),
      ...CLASSES.map((name) =>
        make(
          "td",
          "",
          total((node) => node.busy[name]),
        ),
      ),
    ),
    make(
      "tr",
      "",
      make("th", "", "Jobs queued"),
      ...CLASSES.map((name) => make("td", "", count(cluster.queued[name]))),
    ),
  );

  showWorkers(cluster);

  // Tiles are kept from one refresh to the next, so that the focus and an open tooltip stay.
  tiles.classList.toggle("many", cluster.nodes.length > MOST_NAMED);
  while (tiles.children.length > cluster.nodes.length) tiles.lastElementChild?.remove();
  cluster.nodes.forEach((node, place) => {
    const tile = (tiles.children[place] ?? tiles.appendChild(make("li", "", newTile()))).firstElementChild;
    if (tile instanceof HTMLElement) showNode(tile, node, cluster);
  });
}

/**
 * There may be thousands of workers, so they share one bar.
 * @param {Cluster} cluster
 */
function showWorkers({ workers, fleet }) {
  const bar = find("workers", HTMLElement);
  bar.hidden = workers === 0;
  const parts = CLASSES.map((name) => {
    const part = make("i", name);
    part.style.setProperty("flex-basis", percent(fleet.busy[name] / Math.max(1, fleet.slots)));
    return part;
  });
  const label = `${count(workers)} ${workers === 1 ? "worker" : "workers"}, ${count(fleet.slots)} slots`;
  bar.replaceChildren(...parts, make("b", "", label));
}

function newTile() {
  const tile = make("button", "", ...CLASSES.map((name) => make("i", name)), make("b", ""));
  for (const event of ["focus", "click"]) {
    tile.addEventListener(event, () => {
      picked = tile.textContent;
      say("node-details", tile.title);
    });
  }
  return tile;
}

/**
 * @param {HTMLElement} tile
 * @param {Node} node
 * @param {Cluster} cluster
 */
function showNode(tile, node, cluster) {
  const marks = {
    coordinator: node.id === cluster.coordinator,
    down: !node.up,
    faulty: node.fault,
    draining: node.draining,
  };
  const marked = Object.entries(marks).flatMap(([name, is]) => (is ? [name] : []));
  const use = `${CLASSES.map((name) => `${node.busy[name]} ${name}`).join(", ")} of ${node.slots} slots`;
  tile.className = marked.join(" ");
  tile.ariaLabel = [`${node.id} on ${node.host}`, ...marked].join(", ");
  tile.title = [
    tile.ariaLabel,
    node.up && !cluster.partial && use,
    `${count(node.copies)} copies${node.disk_tight ? ", disk too full for prewarm" : ""}`,
    node.fault,
  ]
    .filter(Boolean)
    .join("\n");
  if (node.id === picked) say("node-details", tile.title);
  const bars = tile.querySelectorAll("i");
  CLASSES.forEach((name, place) => {
    bars[place]?.style.setProperty("flex-basis", percent(node.up ? node.busy[name] / Math.max(1, node.slots) : 0));
  });
  tile.querySelector("b")?.replaceChildren(node.id);
}
