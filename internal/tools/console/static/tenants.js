// The folders directly under a prefix, largest first, with their quotas.

import { callMethod } from "./api.js";
import { createBlock, createCard, createElement, createErrorMessage, createForm, createPlaceholder, createSpan, createTable, formatRoute, openRoute } from "./dom.js";
import { formatBytes, formatCount, formatQuantity } from "./format.js";

/** @import { Usage } from "../types.js" */

const maxShownCount = 200;
const warningFraction = 0.9;

/** @param {string | undefined} used @param {string | undefined} limit @param {(value: string) => string} formatLimit */
function createQuotaCell(used, limit, formatLimit) {
  if (limit === undefined) return createSpan("muted", "none");
  const fraction = Number(limit) ? Number(used ?? 0) / Number(limit) : 1;
  return createSpan(fraction >= 1 ? "badge bad" : fraction >= warningFraction ? "badge warning" : "", `${Math.floor(100 * fraction)}% of ${formatLimit(limit)}`);
}

/** @param {Usage[]} usages */
function createUsageTable(usages) {
  const rows = usages.map(({ prefix, bytes, object_count, quota }) => [
    createElement("a", { className: "key", href: formatRoute("tenants", { prefix }) }, prefix),
    formatBytes(bytes),
    createQuotaCell(bytes, quota?.max_bytes, formatBytes),
    formatCount(object_count),
    createQuotaCell(object_count, quota?.max_object_count, formatCount),
  ]);
  return createTable([["Prefix"], ["Size", "number"], ["Size quota", "number"], ["Objects", "number"], ["Object quota", "number"]], rows);
}

/** Shows the largest folders after each page. @param {Element} container @param {string} prefix @param {AbortSignal} signal */
async function loadUsages(container, prefix, signal) {
  /** @type {Usage[]} */
  let largest = [];
  let folderCount = 0;
  let start = "";
  do {
    const { usages = [], next_start = "" } = await callMethod("UsageService/ListUsage", { prefix, start }, signal);
    largest = [...largest, ...usages].sort((first, second) => Number(second.bytes ?? 0) - Number(first.bytes ?? 0)).slice(0, maxShownCount);
    folderCount += usages.length;
    start = next_start;
    const summary = `${folderCount > maxShownCount ? `The largest ${maxShownCount} of ` : ""}${formatQuantity(folderCount, "folder")}${start ? " so far…" : ""}`;
    container.replaceChildren(createCard("Tenants by size", summary, largest.length ? createUsageTable(largest) : createPlaceholder("No folders")));
  } while (start);
}

/** @param {AbortSignal} signal @param {URLSearchParams} parameters */
export function createTenantsView(signal, parameters) {
  const input = createElement("input", { value: parameters.get("prefix") ?? "", ariaLabel: "Parent prefix", placeholder: "Parent prefix, such as customers/" });
  const form = createForm(() => openRoute(formatRoute("tenants", { prefix: input.value })), input, createElement("button", { className: "primary" }, "Show"));
  const container = createBlock("", createPlaceholder("Loading…"));
  loadUsages(container, input.value, signal).catch((error) => container.replaceChildren(createErrorMessage(error)));
  return createBlock("stack", form, container);
}
