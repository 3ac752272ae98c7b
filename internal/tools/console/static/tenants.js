// The quota of a prefix, and the folders directly under it, largest first, with theirs.

import { callMethod, narrowPrefix } from "./api.js";
import { createBlock, createCard, createElement, createErrorMessage, createForm, createPlaceholder, createSpan, createTable, formatRoute, openRoute } from "./dom.js";
import { formatBytes, formatCount, formatQuantity } from "./format.js";

/** @import { Quota, Usage } from "../types.js" */

const maxShownCount = 200;
const warningPercent = 90n;

/** @param {string | undefined} used @param {string | undefined} limit @param {(value: string) => string} formatLimit */
function createQuotaCell(used, limit, formatLimit) {
  if (limit === undefined) return createSpan("muted", "none");
  const percent = BigInt(limit) ? (100n * BigInt(used ?? 0)) / BigInt(limit) : 100n;
  return createSpan(percent >= 100n ? "badge bad" : percent >= warningPercent ? "badge warning" : "", `${percent}% of ${formatLimit(limit)}`);
}

/** @param {Usage[]} usages @param {Map<string, HTMLElement>} [historyCells] gets the cells that loadHistoryBytes must fill */
function createUsageTable(usages, historyCells) {
  for (const { prefix = "" } of usages) historyCells?.set(prefix, createSpan("", "…"));
  const rows = usages.map(({ prefix = "", bytes, object_count, history_bytes, quota }) => [
    createElement("a", { className: "key", href: formatRoute("tenants", { prefix }) }, prefix || "All objects"),
    formatBytes(bytes),
    createQuotaCell(bytes, quota?.max_bytes, formatBytes),
    historyCells?.get(prefix) ?? formatBytes(history_bytes),
    formatCount(object_count),
    createQuotaCell(object_count, quota?.max_object_count, formatCount),
  ]);
  return createTable([["Prefix"], ["Size", "number"], ["Size quota", "number"], ["History", "number"], ["Objects", "number"], ["Object quota", "number"]], rows);
}

/**
 * Returns whether prefix has a quota, and each folder directly under it that has or contains one, with its own quota.
 * @param {string} prefix @param {AbortSignal} signal
 */
async function loadQuotas(prefix, signal) {
  /** @type {Map<string, Quota | undefined>} */
  const folderQuotas = new Map();
  let hasOwnQuota = false;
  let start = "";
  do {
    const { quotas = [], next_start = "" } = await callMethod("UsageService/ListQuotas", { prefix, start }, signal);
    for (const quota of quotas) {
      const folder = quota.prefix.slice(0, quota.prefix.indexOf("/", prefix.length) + 1);
      if (quota.prefix === prefix) hasOwnQuota = true;
      else if (folder === quota.prefix) folderQuotas.set(folder, quota);
      else if (!folderQuotas.has(folder)) folderQuotas.set(folder, undefined);
    }
    start = next_start;
  } while (start);
  return { hasOwnQuota, folderQuotas };
}

/** ListUsage omits the bytes of history, which take a scan. @param {Map<string, HTMLElement>} historyCells @param {AbortSignal} signal */
async function loadHistoryBytes(historyCells, signal) {
  for (const [prefix, cell] of historyCells) {
    if (signal.aborted) return;
    const response = await callMethod("UsageService/GetUsage", { prefix }, signal).catch((error) => void (cell.title = String(error)));
    cell.textContent = response ? formatBytes(response.usage.history_bytes) : "unknown";
  }
}

/** Shows the largest folders after each page. @param {Element} container @param {string} prefix @param {AbortSignal} signal */
async function loadUsages(container, prefix, signal) {
  const { hasOwnQuota, folderQuotas: unlistedQuotas } = await loadQuotas(prefix, signal);
  const totalCard = hasOwnQuota ? createCard("Total", "", createUsageTable([(await callMethod("UsageService/GetUsage", { prefix }, signal)).usage])) : "";
  /** @type {Usage[]} */
  let largest = [];
  /** @type {Map<string, HTMLElement>} */
  const historyCells = new Map();
  let folderCount = 0;
  let start = "";
  do {
    const { usages = [], next_start = "" } = await callMethod("UsageService/ListUsage", { prefix, start }, signal);
    for (const usage of usages) unlistedQuotas.delete(usage.prefix ?? "");
    // A listing has no folder without objects.
    const folders = next_start ? usages : [...usages, ...Array.from(unlistedQuotas, ([folder, quota]) => ({ prefix: folder, bytes: "0", quota }))];
    largest = [...largest, ...folders].sort((first, second) => Number(second.bytes ?? 0) - Number(first.bytes ?? 0)).slice(0, maxShownCount);
    folderCount += folders.length;
    start = next_start;
    const summary = `${folderCount > maxShownCount ? `The largest ${maxShownCount} of ` : ""}${formatQuantity(folderCount, "folder")}${start ? " so far…" : ""}`;
    historyCells.clear();
    container.replaceChildren(totalCard, createCard("Tenants by size", summary, largest.length ? createUsageTable(largest, historyCells) : createPlaceholder("No folders")));
  } while (start);
  await loadHistoryBytes(historyCells, signal);
}

/** @param {AbortSignal} signal @param {URLSearchParams} parameters */
export function createTenantsView(signal, parameters) {
  const input = createElement("input", { value: narrowPrefix(parameters.get("prefix") ?? ""), ariaLabel: "Parent prefix", placeholder: "Parent prefix, such as customers/" });
  const form = createForm(() => openRoute(formatRoute("tenants", { prefix: input.value })), input, createElement("button", { className: "primary" }, "Show"));
  const container = createBlock("stack", createPlaceholder("Loading…"));
  loadUsages(container, input.value, signal).catch((error) => container.replaceChildren(createErrorMessage(error)));
  return createBlock("stack", form, container);
}
