// The nodes of a cluster: a map by zone, and a table of a few of them.

import { createBlock, createCard, createElement, createPlaceholder, createSpan, createTable } from "./dom.js";
import { formatBytes, formatCount } from "./format.js";

/** @import { ClusterStatus, NodeStatus } from "../types.js" */

const maxRowCount = 10;

/** @param {NodeStatus} node */
function getSeverity(node) {
  return node.state === "up" ? "good" : node.state === "down" ? "bad" : "warning";
}

/** Sorts down nodes first, then those that are not up, then voters. @param {NodeStatus} node */
function getRank(node) {
  return node.state === "down" ? 0 : node.state !== "up" ? 1 : node.roles?.includes("voter") ? 2 : 3;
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

  /** @param {string} id */
  #selectNode(id) {
    this.#selectedId = id;
    this.#drawContent();
  }

  #drawContent() {
    if (!this.#status) return;
    const { nodes = [], leader } = this.#status;
    const filter = this.#filter.value.trim().toLowerCase();
    const matches = nodes.filter((node) => [node.endpoint, node.host, node.zone, node.state, node.roles].join(" ").toLowerCase().includes(filter));
    const listed = matches.filter((node) => !this.#selectedId || node.id === this.#selectedId).sort((a, b) => getRank(a) - getRank(b));
    const zones = [...new Set(nodes.map((node) => node.zone))].sort((a = "", b = "") => a.localeCompare(b, "en", { numeric: true }));
    const rows = listed.slice(0, maxRowCount).map((node) => [
      node.id,
      createSpan(`badge ${getSeverity(node)}`, node.state),
      createElement("span", { title: `Host ${node.host ?? "unknown"}` }, node.endpoint),
      (node.roles ?? []).map((role) => (role === "voter" && node.id === leader ? "leader" : role)).join(", "),
      formatCount(node.shard_count),
      node.state === "down" ? "–" : formatCount(node.applied_version),
      createLag(node),
      node.state === "down" ? "–" : formatBytes(node.resident_bytes),
    ]);
    const focusedId = document.activeElement?.closest(".node")?.id;
    this.#content.replaceChildren(
      createBlock("zones", ...zones.map((zone) => this.#createZone(zone, nodes.filter((node) => node.zone === zone), new Set(matches)))),
      rows.length
        ? createTable([["Id"], ["State"], ["Address"], ["Roles"], ["Shards", "number"], ["Version", "number"], ["Lag", "number"], ["Memory", "number"]], rows)
        : createPlaceholder("No node matches"),
      rows.length && rows.length < nodes.length ? createElement("p", { className: "muted" }, `${rows.length} of ${nodes.length} nodes. Select a node or use the filter.`) : "",
    );
    if (focusedId) document.getElementById(focusedId)?.focus({ preventScroll: true });
  }

  /** @param {string | undefined} zone @param {NodeStatus[]} nodes @param {Set<NodeStatus>} matches */
  #createZone(zone, nodes, matches) {
    const buttons = nodes.map((node) => {
      const description = `Node ${node.id} at ${node.endpoint}: ${node.state}`;
      const onclick = () => this.#selectNode(this.#selectedId === node.id ? "" : node.id);
      const properties = { id: `node-${node.id}`, className: `node ${getSeverity(node)}`, title: description, ariaLabel: description };
      return createElement("button", { ...properties, ariaPressed: String(node.id === this.#selectedId), disabled: !matches.has(node), onclick }, node.id);
    });
    const upCount = nodes.filter((node) => node.state === "up").length;
    const heading = createBlock("zone-name", createElement("strong", {}, zone ?? "No zone"), createSpan("muted", `${upCount} of ${nodes.length} up`));
    return createBlock("zone", heading, createBlock("zone-nodes", ...buttons));
  }
}
