// Index partitions with their generations and lag.

import { pollMethod } from "./api.js";
import { createBlock, createCard, createElement, createErrorMessage, createPlaceholder, createSpan, createTable } from "./dom.js";
import { decodeBase64, formatBytes, formatCount, formatDuration, formatQuantity, formatVersion } from "./format.js";

/** @import { Generation, IndexPartition, Responses } from "../types.js" */

const highLagMs = 5000;

/** @param {string | undefined} bound in base64 @param {string} unboundedLabel */
function createBound(bound, unboundedLabel) {
  const bytes = decodeBase64(bound);
  // No key starts with 0xff, which is not UTF-8.
  return bytes.length && bytes[0] !== 0xff ? createSpan("key", new TextDecoder().decode(bytes)) : createSpan("muted", unboundedLabel);
}

/** @param {Generation | undefined} generation */
function createGenerationCells(generation) {
  if (!generation) return [createSpan("muted", "none"), "–"];
  const versions = createBlock("muted", `versions ${formatVersion(generation.from)} to ${formatVersion(generation.through)}`);
  const lag = createSpan(Number(generation.lag_ms) >= highLagMs ? "badge warning" : "", formatDuration(generation.lag_ms));
  return [createBlock("", formatCount(generation.number), versions), lag];
}

/** @param {IndexPartition} partition */
function createStateCell({ state, progress }) {
  const cell = createBlock("", createSpan(`badge ${state === "following" ? "good" : state === "unreachable" ? "bad" : "warning"}`, state));
  if (progress) {
    cell.append(
      createElement("progress", { max: Number(progress.total_count ?? 1), value: Number(progress.done_count ?? 0) }),
      createBlock("muted", `${formatCount(progress.done_count)} of ${formatCount(progress.total_count)}`, progress.remaining_ms ? `, ${formatDuration(progress.remaining_ms)} left` : ""),
    );
  }
  return cell;
}

/** Returns the figures that only the builder knows. @param {IndexPartition} partition */
function createBuilderCells(partition) {
  const cells = [formatCount(partition.object_count), formatBytes(partition.disk_bytes), ...createGenerationCells(partition.path), ...createGenerationCells(partition.text)];
  return ["unreachable", "loading", "out_of_memory", "failed"].includes(partition.state) ? cells.map(() => "–") : cells;
}

/** @param {Responses["SearchService/GetIndexStatus"]} status */
function createPartitionCard({ version, partitions = [] }) {
  const rows = partitions.map((partition) => [
    partition.id,
    createStateCell(partition),
    partition.range
      ? createBlock("", createBound(partition.range.start, "first key"), createSpan("muted", " to "), createBound(partition.range.end, "last key"))
      : createBlock("muted", "Needs the read right"),
    createBlock("", `Node ${partition.builder}`, createBlock("muted", partition.standby ? `standby ${partition.standby}` : "no standby")),
    ...createBuilderCells(partition),
  ]);
  const numberColumns = ["Objects", "Disk", "Path generation", "Path lag", "Text generation", "Text lag"].map((label) => /** @type {[string, string]} */ ([label, "number"]));
  return createCard(
    "Index partitions",
    `${formatQuantity(partitions.length, "partition")}; the store is at version ${formatVersion(version)}`,
    rows.length ? createTable([["Id"], ["State"], ["Key range"], ["Builder"], ...numberColumns], rows) : createPlaceholder("No partitions"),
  );
}

/** @param {AbortSignal} signal */
export function createIndexesView(signal) {
  /** @type {Node} */
  let content = createCard("Index partitions", "", createPlaceholder("Loading…"));
  /** @type {Node | undefined} */
  let clusterError;
  const view = createBlock("stack", content);
  /** @param {Node} nextContent @param {Node | undefined} nextClusterError */
  const updateView = (nextContent, nextClusterError) => {
    [content, clusterError] = [nextContent, nextClusterError];
    if (view.firstChild !== (clusterError ?? content)) view.replaceChildren(clusterError ?? content);
  };
  void pollMethod(
    "SearchService/GetIndexStatus",
    signal,
    (status) => updateView(createPartitionCard(status), clusterError),
    (error) => updateView(createErrorMessage(error), clusterError),
  );
  // GetIndexStatus also answers without a quorum, with a version and lags that may be stale.
  void pollMethod(
    "ClusterService/GetClusterStatus",
    signal,
    () => updateView(content, undefined),
    (error) => updateView(content, createErrorMessage(error)),
  );
  return view;
}
