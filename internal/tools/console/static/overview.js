// Health, plots, nodes, load and contention.

import { ApiError, pollMethod } from "./api.js";
import { createBlock, createCard, createElement, createErrorMessage, createMessageList, createNameLink, createPlaceholder, createSpan, refreshChildren } from "./dom.js";
import { formatCount, formatDuration, formatQuantity, formatVersion } from "./format.js";
import { createFolderCard, createTenantCard } from "./load.js";
import { NodeList } from "./nodes.js";
import { createLinearAxis, createLogarithmicAxis, Plot } from "./plot.js";

/** @import { ClusterStatus, CommitSample, Statistics } from "../types.js" */

/** @param {string} label @param {Node | string} value */
function createFigure(label, value) {
  return createBlock("figure", createSpan("muted", label), createSpan("value", value));
}

/** @param {ClusterStatus} status */
function createRepairProgress({ repair = {}, shard_count = "0", blob_group_count = "0" }) {
  const totalCount = Number(shard_count) + Number(blob_group_count);
  const degradedCount = Number(repair.degraded_shard_count ?? 0) + Number(repair.degraded_blob_group_count ?? 0);
  if (!repair.move_count) return "";
  return createBlock(
    "repair",
    createElement("strong", {}, degradedCount ? "Repair" : "Rebalancing"),
    createElement("progress", { max: totalCount, value: totalCount - degradedCount }),
    `${formatCount(totalCount - degradedCount)} of ${formatCount(totalCount)} shards and blob groups have all copies; ${formatQuantity(repair.move_count, "move")} in progress`,
  );
}

/** Returns no figure unless erasure coding is on, or has yet to be undone. @param {ClusterStatus} status */
function createCodingFigures({ coding = {} }) {
  const bodyBytes = Number(coding.body_bytes ?? 0);
  if (!bodyBytes || !(coding.delay_ms || coding.coded_group_count)) return [];
  return [
    createFigure("Erasure-coded", `${Math.round((100 * Number(coding.coded_bytes ?? 0)) / bodyBytes)}%`),
    createFigure("Stored bytes per byte", (Number(coding.stored_bytes ?? 0) / bodyBytes).toFixed(2)),
  ];
}

/** Returns the severity and the label. @param {ClusterStatus} status */
function describeHealth({ healthy, nodes = [], tolerated_failures: toleratedCount = 0 }) {
  if (!healthy) return toleratedCount < 0 ? ["bad", "Data unavailable"] : ["warning", "Degraded"];
  const slowCount = nodes.filter((node) => node.slow_reason).length;
  return slowCount ? ["warning", formatQuantity(slowCount, "slow node")] : ["good", "Healthy"];
}

/** Replaces the health card while the status call fails. @param {unknown} error */
function createUnknownHealthCard(error) {
  const hasNoLeader = error instanceof ApiError && error.code === "unavailable";
  const [health, nextStep] = hasNoLeader
    ? ["No leader", "This node reaches no leader, so its commits and fresh reads fail. Start a majority of the voters, and check the network between them; `quire cluster status` says what each voter waits for"]
    : ["Unknown", "This node gives no status. Check its process and its network, or run `quire cluster status` against another node"];
  return createCard("Cluster", "", createFigure("Health", createSpan("health bad", health)), createMessageList("bad", [nextStep]));
}

/** @param {ClusterStatus} status */
function createHealthCard(status) {
  const { nodes = [], tolerated_failures: toleratedCount = 0 } = status;
  const [severity, health] = describeHealth(status);
  const figures = createBlock(
    "figures",
    createFigure("Health", createSpan(`health ${severity}`, health)),
    createFigure("Nodes up", `${nodes.filter((node) => node.state === "up").length} of ${nodes.length}`),
    createFigure("Failures tolerated", `${Math.max(toleratedCount, 0)} of ${status.fault_tolerance ?? 0}`),
    createFigure("Leader", `Node ${status.leader}`),
    createFigure("Version", formatVersion(status.version)),
    createFigure("Shards", formatCount(status.shard_count)),
    ...createCodingFigures(status),
  );
  const messages = [createMessageList(severity, status.problems), createMessageList("notice", status.notices)];
  return createCard("Cluster", status.cluster_id, figures, ...messages, createRepairProgress(status));
}

/** @param {Statistics} statistics */
function createContentionCard({ contended_names: names = [], contention_window_ms: windowMs }) {
  const rows = names.map(({ name, conflict_count: count }) =>
    createBlock(
      "contended-name",
      name === undefined ? createSpan("muted", "Hidden: the token lacks the right read") : Object.assign(createNameLink(name, name || "(root)"), { title: name }),
      createSpan("number", formatCount(count)),
      createElement("progress", { max: names[0].conflict_count, value: count }),
    ),
  );
  return createCard("Most contended folders", `conflicts in ${formatDuration(windowMs)}`, ...(rows.length ? rows : [createPlaceholder("No conflicts")]));
}

/** @param {CommitSample} sample */
function getAbortPercent({ commits_per_second: commitRate = 0, aborts_per_second: abortRate = 0 }) {
  return commitRate + abortRate > 0 ? (100 * abortRate) / (commitRate + abortRate) : undefined;
}

function createPlots() {
  return [
    new Plot("Commit rate", "per second", createLinearAxis, [{ label: "commits", color: "blue", getValue: (sample) => sample.commits_per_second ?? 0 }]),
    new Plot("Commit latency", "milliseconds", createLogarithmicAxis, [
      { label: "p50", color: "blue", getValue: (sample) => sample.latency_p50_ms },
      { label: "p99", color: "purple", getValue: (sample) => sample.latency_p99_ms },
    ]),
    new Plot("Abort rate", "percent of decisions", createLinearAxis, [{ label: "aborted", color: "orange", getValue: getAbortPercent }]),
    new Plot("Failures", "per second", createLinearAxis, [
      { label: "commits", color: "red", getValue: (sample) => sample.errors_per_second ?? 0 },
      { label: "reads", color: "purple", getValue: (sample) => sample.failed_reads_per_second ?? 0 },
    ]),
  ];
}

/** Links to the consoles of other nodes, which this page may not call. @param {ClusterStatus | undefined} status */
function createFailoverLinks(status) {
  const others = (status?.nodes ?? []).filter((node) => node.state === "up" && node.endpoint !== location.host).slice(0, 3);
  const links = others.map(({ endpoint }) => createElement("a", { href: `${location.protocol}//${endpoint}${location.pathname}` }, endpoint));
  return links.length ? createBlock("links", "Open the console of another node:", ...links) : "";
}

/** @param {AbortSignal} signal */
export function createOverview(signal) {
  const plots = createPlots();
  const nodeList = new NodeList();
  const errorSlot = createBlock("slot");
  const healthSlot = createBlock("slot", createCard("Cluster", "", createPlaceholder("Loading…")));
  const plotRow = createBlock("plots", ...plots.map((plot) => plot.element));
  const contentionSlot = createBlock("slot", createCard("Most contended folders", "", createPlaceholder("Loading…")));
  const tenantSlot = createBlock("slot");
  const folderSlot = createBlock("slot");
  const loadRow = createBlock("loads", tenantSlot, folderSlot);
  const content = createBlock("stack", healthSlot, plotRow, nodeList.element, loadRow, contentionSlot);

  /** @type {ClusterStatus | undefined} */
  let lastStatus;
  /** @type {{ status?: unknown, statistics?: unknown }} */
  const errors = {};
  /** Withdraws a status, or dims statistics, whose last call failed. @param {"status" | "statistics"} source @param {unknown} error */
  function setError(source, error) {
    errors[source] = error;
    for (const element of [plotRow, loadRow, contentionSlot]) element.classList.toggle("stale", Boolean(errors.statistics));
    if (source === "status" && error) {
      healthSlot.replaceChildren(createUnknownHealthCard(error));
      nodeList.clearStates();
    }
    const shown = errors.status ?? errors.statistics;
    const isUnreachable = shown instanceof ApiError && shown.code === "unreachable";
    errorSlot.replaceChildren(...(shown ? [createErrorMessage(shown, isUnreachable ? createFailoverLinks(lastStatus) : "")] : []));
    content.hidden = shown instanceof ApiError && shown.code === "permission_denied";
  }

  /** @param {ClusterStatus} status */
  function showStatus(status) {
    lastStatus = status;
    setError("status", undefined);
    healthSlot.replaceChildren(createHealthCard(status));
    nodeList.setStatus(status);
  }

  /** @param {Statistics} statistics */
  function showStatistics(statistics) {
    setError("statistics", undefined);
    for (const plot of plots) plot.setStatistics(statistics);
    nodeList.setStatistics(statistics);
    refreshChildren(tenantSlot, createTenantCard(statistics));
    refreshChildren(folderSlot, createFolderCard(statistics, lastStatus));
    contentionSlot.replaceChildren(createContentionCard(statistics));
  }

  void pollMethod("ClusterService/GetClusterStatus", signal, showStatus, (error) => setError("status", error));
  void pollMethod("StatisticsService/GetStatistics", signal, showStatistics, (error) => setError("statistics", error));
  return createBlock("stack", errorSlot, content);
}
