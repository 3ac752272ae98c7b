// The busiest tenants and folders.

import { createCard, createMessageList, createNameLink, createPlaceholder, createSpan, createTable } from "./dom.js";
import { formatDecimal, formatDuration } from "./format.js";

/** @import { ClusterStatus, PrefixLoad, Statistics } from "../types.js" */

const longTurnWaitMs = 100;

/** @param {number} milliseconds */
function formatLatency(milliseconds = 0) {
  return formatDuration(milliseconds.toFixed(1));
}

/** @param {PrefixLoad[]} entries */
function createLoadTable(entries) {
  const rows = entries.map(({ prefix, load }) => [
    prefix === undefined ? createSpan("muted", "Hidden") : createNameLink(prefix, prefix || "(root)"),
    ...[load.commits_per_second, load.reads_per_second, load.failures_per_second].map((rate = 0) => formatDecimal(rate)),
    formatLatency(load.mean_latency_ms),
    formatLatency(load.mean_turn_wait_ms),
  ]);
  if (!rows.length) return createPlaceholder("No requests");
  return createTable([["Prefix", "wide"], ["Commits/s", "number"], ["Reads/s", "number"], ["Failures/s", "number"], ["Latency", "number"], ["Turn wait", "number"]], rows);
}

/** @param {Statistics} statistics */
export function createTenantCard({ tenants = [], load_window_ms: windowMs }) {
  return createCard("Busiest tenants", `means over ${formatDuration(windowMs)}`, createLoadTable(tenants));
}

/** Reports whether waits are long, and the mean queue length, which is the rate times the wait, is at least 1. @param {PrefixLoad} folder */
function hasTurnQueue({ load: { mean_turn_wait_ms: waitMs = 0, commits_per_second: commitRate = 0, reads_per_second: readRate = 0 } }) {
  return waitMs >= longTurnWaitMs && Math.max(commitRate, readRate) * waitMs >= 1000;
}

/** Gives no advice while a node is slow, since that delays the turns of any folder. @param {Statistics} statistics @param {ClusterStatus | undefined} status */
export function createFolderCard({ folders = [], load_window_ms: windowMs }, status) {
  const warnings = (status?.nodes?.every((node) => !node.slow_reason) ? folders : [])
    .filter(hasTurnQueue)
    .map(({ prefix = "a hidden folder", load }) =>
      createSpan("", `Transactions on ${prefix || "(root)"} run one at a time and wait ${formatLatency(load.mean_turn_wait_ms)}; shorten them, or spread the keys over more folders`));
  return createCard("Busiest folders", `means over ${formatDuration(windowMs)}`, createMessageList("warning", warnings), createLoadTable(folders));
}
