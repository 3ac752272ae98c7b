// The nodes of a cluster: a map by zone, and a table of a few of them.

import { createBlock, createCard, createElement, createPlaceholder, createSpan, createTable, refreshChildren } from "./dom.js";
import { formatBytes, formatCount, formatDecimal, formatDuration, formatVersion } from "./format.js";

/** @import { ClusterStatus, NodeStatus, RequestLoad, Statistics } from "../types.js" */

const maxRowCount = 10;

/** @type {[label: string, className?: string][]} */
const columns = [
  ["Id"], ["State"], ["Address"], ["Roles"], ["Shards", "number"], ["Lag", "number"], ["Version", "number"], ["Requests/s", "number"], ["Latency", "number"],
  ["Round trip", "number"], ["Sync", "number"], ["CPU", "number"], ["Memory", "number"], ["Disk free", "number"],
];

/** @param {NodeStatus} node */
function getStateLabel(node) {
  return node.slow_reason ? `${node.state}, slow` : node.state;
}

/** @param {NodeStatus} node */
function getSeverity(node) {
  return node.state === "down" ? "bad" : node.state !== "up" || node.slow_reason ? "warning" : "good";
}

/** Sorts down nodes first, then those that are slow or not up, then voters. @param {NodeStatus} node */
function getRank(node) {
  return { bad: 0, warning: 1, good: node.roles?.includes("voter") ? 2 : 3 }[getSeverity(node)];
}

/** Returns the cells that only a reporting node has. @param {NodeStatus} node @param {RequestLoad} load */
function formatMeasurements(node, load = {}) {
  const cells = [
    formatVersion(node.applied_version),
    formatDecimal((load.commits_per_second ?? 0) + (load.reads_per_second ?? 0)),
    ...[load.mean_latency_ms, node.round_trip_ms, node.sync_latency_ms].map((milliseconds) => (milliseconds ? formatDuration(milliseconds.toFixed(2)) : "–")),
    `${Math.round(100 * (node.cpu_utilization ?? 0))}%`,
    formatBytes(node.resident_bytes),
    node.disk_total_bytes ? formatBytes(node.disk_free_bytes) : "–",
  ];
  return ["down", "unknown"].includes(node.state) ? cells.fill("–") : cells;
}

/** Shows the larger lag of the node's voter and replica. @param {NodeStatus} node */
function createLag(node) {
  const title = `Commits to apply: ${formatCount(node.voter_lag_commits)} as a voter, ${formatCount(node.replica_lag_commits)} as a replica`;
  const commitCount = Math.max(Number(node.voter_lag_commits ?? 0), Number(node.replica_lag_commits ?? 0));
  return createElement("span", { title }, formatCount(commitCount));
}

export class NodeList {
  /** @type {ClusterStatus | undefined} */
  #status;
  /** By node id. @type {Map<string, RequestLoad>} */
  #loads = new Map();
  /** The node whose button is pressed, or "". */
  #selectedId = "";
  #filter = createElement("input", { type: "search", ariaLabel: "Filter nodes", placeholder: "Address, zone, role or state", oninput: () => this.#selectNode("") });
  #content = createBlock("", createPlaceholder("Loading…"));
  element = createCard("Nodes", this.#filter, this.#content);

  /** @param {ClusterStatus} status */
  setStatus(status) {
    this.#status = status;
    this.#drawContent();
  }

  /** @param {Statistics} statistics */
  setStatistics({ nodes = [] }) {
    this.#loads = new Map(nodes.map((node) => [node.node_id, node.load]));
    this.#drawContent();
  }

  /** Keeps only the identities of the nodes, for a time without a status. */
  clearStates() {
    const nodes = (this.#status?.nodes ?? []).map(({ id, endpoint, host, zone }) => ({ id, endpoint, host, zone, state: "unknown" }));
    this.setStatus({ cluster_id: "", nodes });
  }

  /** @param {string} id */
  #selectNode(id) {
    this.#selectedId = id;
    this.#drawContent();
  }

  #drawContent() {
    if (!this.#status) return;
    const { nodes = [], leader } = this.#status;
    const filter = this.#filter.value.trim().toLowerCase();
    const matches = nodes.filter((node) => [node.endpoint, node.host, node.zone, getStateLabel(node), node.roles].join(" ").toLowerCase().includes(filter));
    const listed = matches.filter((node) => !this.#selectedId || node.id === this.#selectedId).sort((a, b) => getRank(a) - getRank(b));
    const zones = [...new Set(nodes.map((node) => node.zone))].sort((a = "", b = "") => a.localeCompare(b, "en", { numeric: true }));
    const rows = listed.slice(0, maxRowCount).map((node) => [
      node.id,
      createElement("span", { className: `badge ${getSeverity(node)}`, title: node.slow_reason ?? "" }, getStateLabel(node)),
      createElement("span", { title: `Host ${node.host ?? "unknown"}` }, node.endpoint),
      (node.roles ?? []).map((role) => (role === "voter" && node.id === leader ? "leader" : role)).join(", "),
      ...(node.state === "unknown" ? ["–", "–"] : [formatCount(node.shard_count), node.state === "down" ? "–" : createLag(node)]),
      ...formatMeasurements(node, this.#loads.get(node.id)),
    ]);
    const focusedId = document.activeElement?.closest(".node")?.id;
    refreshChildren(
      this.#content,
      createBlock("zones", ...zones.map((zone) => this.#createZone(zone, nodes.filter((node) => node.zone === zone), new Set(matches)))),
      rows.length ? createTable(columns, rows) : createPlaceholder("No node matches"),
      rows.length && rows.length < nodes.length ? createElement("p", { className: "muted" }, `${rows.length} of ${nodes.length} nodes. Select a node or use the filter.`) : "",
    );
    if (focusedId) document.getElementById(focusedId)?.focus({ preventScroll: true });
  }

  /** @param {string | undefined} zone @param {NodeStatus[]} nodes @param {Set<NodeStatus>} matches */
  #createZone(zone, nodes, matches) {
    const buttons = nodes.map((node) => {
      const description = `Node ${node.id} at ${node.endpoint}: ${getStateLabel(node)}`;
      const onclick = () => this.#selectNode(this.#selectedId === node.id ? "" : node.id);
      const properties = { id: `node-${node.id}`, className: `node ${getSeverity(node)}`, title: description, ariaLabel: description };
      return createElement("button", { ...properties, ariaPressed: String(node.id === this.#selectedId), disabled: !matches.has(node), onclick }, node.id);
    });
    const upCount = nodes.filter((node) => node.state === "up").length;
    const summary = nodes[0].state === "unknown" ? "unknown" : `${upCount} of ${nodes.length} up`;
    const heading = createBlock("zone-name", createElement("strong", {}, zone ?? "No zone"), createSpan("muted", summary));
    return createBlock("zone", heading, createBlock("zone-nodes", ...buttons));
  }
}
