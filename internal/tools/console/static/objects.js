// The object browser.

import { ApiError, callMethod, downloadObject, narrowPrefix, readObject } from "./api.js";
import {
  createBlock, createCard, createDescriptionList, createElement, createErrorMessage, createForm, createNameLink, createPager,
  createPlaceholder, createSpan, createTable, formatRoute, openRoute,
} from "./dom.js";
import { decodeBase64, formatBytes, formatCount, formatTime, formatVersion } from "./format.js";
import { createVersionsCard, loadDeletedPage } from "./history.js";

/** @import { ObjectReference } from "../types.js" */

const pageSize = 100;
const previewBytes = 64 << 10;

/** @param {Uint8Array} bytes the start of the body @param {number} size of the whole body */
function createPreview(bytes, size) {
  if (size === 0) return createPlaceholder("The body is empty");
  const isTruncated = bytes.length < size;
  try {
    // With stream set, a character that the preview's end divides is no error.
    const text = new TextDecoder("utf-8", { fatal: true }).decode(bytes, { stream: isTruncated });
    if (!bytes.includes(0)) {
      const note = isTruncated ? createElement("p", { className: "muted" }, `The first ${formatBytes(bytes.length)} of ${formatBytes(size)}`) : "";
      return createBlock("", createElement("pre", {}, text), note);
    }
  } catch {
    // The body is not UTF-8.
  }
  return createPlaceholder("No preview: the body is not UTF-8 text");
}

/** @param {() => void} showLatest */
function createLatestButton(showLatest) {
  return createElement("button", { onclick: showLatest }, "Show the latest version");
}

/** @param {unknown} error @param {() => void} showLatest */
function createReadError(error, showLatest) {
  return createErrorMessage(error, error instanceof ApiError && error.code === "snapshot_too_old" ? createLatestButton(showLatest) : "");
}

/** @param {Awaited<ReturnType<typeof readObject>>} response @param {() => void} showLatest @param {AbortSignal} signal */
function createDetails({ object, data, snapshot, isLatest }, showLatest, signal) {
  const size = Number(object.size ?? 0);
  const errorSlot = createBlock("slot");
  const button = createElement("button", { className: "primary" }, "Download");
  button.addEventListener("click", async () => {
    button.disabled = true;
    errorSlot.replaceChildren();
    await downloadObject({ key: object.key, version: object.version, snapshot }, signal).catch((error) => errorSlot.append(createReadError(error, showLatest)));
    button.disabled = false;
  });
  const attributes = createDescriptionList([
    ["Key", createSpan("key", object.key)],
    ["Size", size < 1024 ? formatBytes(size) : `${formatBytes(size)} (${formatCount(size)} bytes)`],
    ["Content type", object.content_type ?? ""],
    ["Version", formatVersion(object.version)],
    ["Written", formatTime(object.write_time_ms)],
    ["SHA-256", createElement("code", {}, Array.from(decodeBase64(object.sha256), (byte) => byte.toString(16).padStart(2, "0")).join(""))],
  ]);
  const metadata = object.metadata ? [createElement("h3", {}, "Metadata"), createDescriptionList(Object.entries(object.metadata))] : [];
  const notice = isLatest ? "" : createElement("p", { role: "status" }, "This object has since been overwritten, moved or deleted. ", createLatestButton(showLatest));
  return createCard("Object", button, notice, errorSlot, attributes, ...metadata, createElement("h3", {}, "Preview"), createPreview(decodeBase64(data), size));
}

/** @param {ObjectReference} reference @param {() => void} showLatest @param {AbortSignal} signal */
function createDetailsSlot(reference, showLatest, signal) {
  const slot = createBlock("slot", createCard("Object", "", createPlaceholder("Loading…")));
  readObject(reference, previewBytes, signal)
    .then((response) => slot.replaceChildren(createDetails(response, showLatest, signal)))
    .catch((error) => slot.replaceChildren(createCard("Object", "", createReadError(error, showLatest))));
  return slot;
}

/** @param {string | undefined} nextStart */
function describeEmptyPage(nextStart) {
  return nextStart ? "No objects on this page" : "No further objects";
}

/** @param {string} prefix */
function createBreadcrumbs(prefix) {
  let ancestor = "";
  const links = (prefix.match(/[^/]*\//g) ?? []).map((segment) => createNameLink((ancestor += segment), segment));
  return createBlock("breadcrumbs", createNameLink("", "All objects"), ...links);
}

/** @param {AbortSignal} signal @param {URLSearchParams} parameters */
export function createObjectsView(signal, parameters) {
  const prefix = narrowPrefix(parameters.get("prefix") ?? "");
  const showsDeleted = parameters.get("show") === "deleted";
  /** @type {Record<string, string>} */
  const listingParameters = showsDeleted ? { prefix, show: "deleted" } : { prefix };
  const folderLength = prefix.lastIndexOf("/") + 1;
  const objectSlot = createBlock("slot", createCard("Object", "", createPlaceholder("Select an object to see its details")));
  const versionsSlot = createBlock("slot");
  const details = createBlock("details stack", objectSlot, versionsSlot);
  let selectedKey = "";
  const initialKey = parameters.get("key");
  if (initialKey) showObject(initialKey, { key: parameters.get("source") ?? initialKey, version: parameters.get("version") ?? "", snapshot: parameters.get("snapshot") ?? "" });

  /** Shows one version of key. reference.key differs for a version from before a move. @param {string} key @param {ObjectReference} reference */
  function showObject(key, reference, reloadsVersions = true) {
    selectedKey = key;
    objectSlot.replaceChildren(createDetailsSlot(reference, () => showLatest(key), signal));
    if (!reloadsVersions) return;
    /** @param {Required<ObjectReference>} target @param {string} label */
    const createVersionLink = (target, label) => createSelectionLink(key, target, label, target.key === reference.key && target.version === reference.version);
    const showRestored = () => {
      showLatest(key);
      if (!signal.aborted) pager.reloadPage();
    };
    versionsSlot.replaceChildren(createVersionsCard(key, createVersionLink, showRestored, signal));
  }

  /** Has no effect unless key is still selected. @param {string} key */
  function showLatest(key) {
    if (key !== selectedKey || signal.aborted) return;
    history.replaceState(history.state, "", formatRoute("objects", { ...listingParameters, key }));
    showObject(key, { key });
  }

  /**
   * Returns a link that calls showObject without leaving the listing's page.
   * @param {string} key @param {Required<ObjectReference>} reference @param {string} label @param {boolean} isSelected
   */
  function createSelectionLink(key, reference, label, isSelected) {
    const href = formatRoute("objects", { ...listingParameters, ...reference, key, ...(key !== reference.key && { source: reference.key }) });
    const link = createElement("a", { className: "key", href, ariaCurrent: isSelected ? "true" : null }, label);
    link.addEventListener("click", (event) => {
      if (event.ctrlKey || event.metaKey || event.shiftKey) return;
      event.preventDefault();
      const container = pager.contains(link) ? pager : versionsSlot;
      for (const other of container.querySelectorAll("a")) other.ariaCurrent = other === link ? "true" : null;
      if (link.href !== location.href) history.pushState(history.state, "", link.href);
      showObject(key, reference, container === pager);
      objectSlot.scrollIntoView({ block: "nearest" });
    });
    return link;
  }

  /** @param {Required<ObjectReference>} reference */
  function createObjectLink(reference) {
    const { key } = reference;
    return createSelectionLink(key, reference, key.slice(folderLength) || key, key === selectedKey);
  }

  // Each page takes a fresh snapshot, so that an open listing never expires.
  const pager = createPager(async (start) => {
    if (showsDeleted) return loadDeletedPage(prefix, start, createObjectLink, showLatest, signal);
    const { snapshot, lists: [listing] } = await callMethod("StoreService/Read", { lists: [{ prefix, start, limit: pageSize }] }, signal);
    const rows = [
      ...(listing.prefixes ?? []).map((child) => [createSpan("folder", createNameLink(child.prefix, child.prefix.slice(folderLength))), "", "", ""]),
      ...(listing.entries ?? []).map(({ key, version, size, write_time_ms }) => [createObjectLink({ key, version, snapshot }), formatBytes(size), formatVersion(version), formatTime(write_time_ms)]),
    ];
    const content = rows.length
      ? createTable([["Name", "wide"], ["Size", "number"], ["Version", "number optional"], ["Written", "number optional"]], rows)
      : createPlaceholder(start || listing.next_start ? describeEmptyPage(listing.next_start) : prefix ? "No objects under this prefix" : "The store is empty");
    return { content, summary: `At version ${formatVersion(snapshot)}`, nextCursor: listing.next_start };
  });

  const input = createElement("input", { value: prefix, ariaLabel: "Prefix", placeholder: "Prefix", spellcheck: false });
  const form = createForm(() => openRoute(formatRoute("objects", { ...listingParameters, prefix: input.value })), input, createElement("button", {}, "List"));
  const tabs = createBlock(
    "links tabs",
    createElement("a", { href: formatRoute("objects", { prefix }), ariaCurrent: showsDeleted ? null : "true" }, "Current"),
    createElement("a", { href: formatRoute("objects", { prefix, show: "deleted" }), ariaCurrent: showsDeleted ? "true" : null }, "Deleted"),
  );
  return createBlock("columns browser", createCard("Objects", form, createBreadcrumbs(prefix), tabs, pager), details);
}
