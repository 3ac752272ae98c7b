// The versions of an object, the deleted objects under a prefix, and their restore.

import { callMethod, restoreObject } from "./api.js";
import { createBlock, createCard, createElement, createErrorMessage, createMessageList, createPlaceholder, createSpan } from "./dom.js";
import { formatBytes, formatTime, formatVersion } from "./format.js";

/** @import { ObjectReference, ObjectVersion } from "../types.js" */

const versionPageSize = 20;
const deletedPageSize = 100;
const bucketMarkerType = "application/x-quire-s3-bucket";

/**
 * Returns a button that calls runRestore after a confirmation. If the question has changed by then, it asks the new one.
 * @param {() => Promise<string> | string} loadQuestion @param {() => Promise<void>} runRestore
 */
function createRestoreControl(loadQuestion, runRestore) {
  const restoreButton = createElement("button", { onclick: () => advanceRestore("") }, "Restore");
  const control = createBlock("restore", restoreButton);
  /** @param {string} question */
  function showConfirmation(question) {
    const cancelButton = createElement("button", { onclick: () => showButton("") }, "Cancel");
    control.replaceChildren(createSpan("question", question), createElement("button", { className: "primary", onclick: () => advanceRestore(question) }, "Confirm"), cancelButton);
    cancelButton.focus();
  }
  /** @param {Node | string} message */
  function showButton(message) {
    control.replaceChildren(message, restoreButton);
    restoreButton.focus();
  }
  /** @param {string} confirmedQuestion is empty before the first confirmation */
  async function advanceRestore(confirmedQuestion) {
    control.replaceChildren(createSpan("muted", confirmedQuestion ? "Restoring…" : "Checking…"));
    try {
      const question = await loadQuestion();
      if (question !== confirmedQuestion) return showConfirmation(question);
      await runRestore();
      control.replaceChildren(createElement("span", { className: "badge good", role: "status" }, "Restored"));
    } catch (error) {
      showButton(createErrorMessage(error));
    }
  }
  return control;
}

/** isCovered means that one retention covers all keys that start with prefix. @param {string} prefix @param {AbortSignal} signal */
async function loadRetentions(prefix, signal) {
  const { retentions = [] } = await callMethod("HistoryService/ListRetentions", { prefix }, signal);
  return { retentions, isCovered: retentions.some((retention) => prefix.startsWith(retention.prefix ?? "")) };
}

/** @param {string} key @param {AbortSignal} signal */
async function loadReplacementQuestion(key, signal) {
  const { isCovered } = await loadRetentions(key, signal);
  return isCovered ? "Replace the current version?" : "No retention applies, so the current version will be lost. Replace it?";
}

/** Returns a notice unless one retention covers all keys that start with prefix. @param {string} prefix @param {AbortSignal} signal */
async function loadRetentionNotice(prefix, signal) {
  const { retentions, isCovered } = await loadRetentions(prefix, signal);
  if (isCovered) return "";
  const coverage = retentions.length ? "Only parts of this prefix have a retention" : "No retention applies here";
  return createMessageList("notice", [`${coverage}. To keep replaced and deleted objects, run \`quire retention set PREFIX 30d\``]);
}

/** @param {ObjectVersion} entry */
function getPrecedingVersion(entry) {
  return String(BigInt(entry.object.version) - 1n);
}

/** @param {Node | string} title @param {(string | false | undefined)[]} attributes @param {Node} action */
function createHistoryItem(title, attributes, action) {
  const lines = attributes.map((attribute) => (attribute ? createBlock("muted", attribute) : ""));
  return createElement("li", {}, createBlock("description", title, ...lines), action);
}

/**
 * @param {string} key @param {(reference: Required<ObjectReference>, label: string) => Node} createLink
 * @param {() => void} onRestore @param {AbortSignal} signal
 */
export function createVersionsCard(key, createLink, onRestore, signal) {
  /** @type {ObjectVersion[]} */
  const entries = [];
  const list = createElement("ol", { className: "history" });
  const footer = createBlock("slot");

  /** @param {ObjectVersion} entry */
  function createVersionItem(entry) {
    const { object, principal, moved_from: movedFrom } = entry;
    const label = `Version ${formatVersion(object.version)}`;
    const summary = [formatTime(entry.time_ms), !entry.deleted && formatBytes(object.size), principal && `by ${principal}`].filter(Boolean).join(", ");
    const attributes = [summary, object.key !== key && `As ${object.key}`, movedFrom && `Moved from ${movedFrom}`];
    if (entry.deleted) return createHistoryItem(label, attributes, createSpan("badge warning", "deleted or moved"));
    const reference = { key: object.key, version: object.version, snapshot: object.version };
    const [newest] = entries;
    if (entry === newest) return createHistoryItem(createLink(reference, label), attributes, createSpan("badge good", "current"));
    const control = createRestoreControl(() => (newest.deleted ? "Restore this version?" : loadReplacementQuestion(key, signal)), async () => {
      await restoreObject(reference, key, newest, signal);
      onRestore();
    });
    return createHistoryItem(createLink(reference, label), attributes, control);
  }

  /** @param {object[]} cursors */
  async function appendPage(cursors) {
    footer.replaceChildren(createPlaceholder("Loading…"));
    try {
      const { versions = [], next_cursors: nextCursors } = await callMethod("HistoryService/ListVersions", { key, cursors, limit: versionPageSize }, signal);
      // A retry repeats the page, so nothing may fail once its entries are shown.
      const nextContent = nextCursors ? createElement("button", { onclick: () => appendPage(nextCursors) }, "Show older versions") : await loadRetentionNotice(key, signal);
      entries.push(...versions);
      list.append(...versions.map(createVersionItem));
      footer.replaceChildren(nextContent);
    } catch (error) {
      footer.replaceChildren(createErrorMessage(error, createElement("button", { onclick: () => appendPage(cursors) }, "Retry")));
    }
  }
  void appendPage([]);
  return createCard("Versions", "", list, footer);
}

/** Returns the newest retained object of key. @param {string} key @param {AbortSignal} signal */
async function findLastObject(key, signal) {
  /** @type {object[]} */
  let cursors = [];
  do {
    const page = await callMethod("HistoryService/ListVersions", { key, cursors, limit: versionPageSize }, signal);
    const entry = page.versions?.find(({ deleted }) => !deleted);
    if (entry) return entry.object;
    cursors = page.next_cursors ?? [];
  } while (cursors.length > 0);
  return undefined;
}

/** The S3 gateway deletes the marker of an empty bucket at the bucket's first put. @param {ObjectVersion} entry @param {AbortSignal} signal */
async function isDeletedBucketMarker({ object: { key } }, signal) {
  if (key.indexOf("/") !== key.length - 1) return false;
  return (await findLastObject(key, signal))?.content_type === bucketMarkerType;
}

/**
 * Loads a page for createPager. start is in base64.
 * @param {string} prefix @param {string} start @param {(reference: Required<ObjectReference>) => Node} createLink
 * @param {(key: string) => void} onRestore @param {AbortSignal} signal
 */
export async function loadDeletedPage(prefix, start, createLink, onRestore, signal) {
  /** @type {ObjectVersion[]} */
  const deletes = [];
  let nextCursor = start;
  do {
    const response = await callMethod("HistoryService/ListChanges", { prefix, start: nextCursor, deleted_only: true }, signal);
    for (const entry of response.changes ?? []) {
      if (!(await isDeletedBucketMarker(entry, signal))) deletes.push(entry);
    }
    nextCursor = response.next_start ?? "";
  } while (nextCursor && deletes.length <= deletedPageSize);
  if (deletes.length > deletedPageSize) nextCursor = btoa(String.fromCharCode(...new TextEncoder().encode(deletes[deletedPageSize].object.key)));

  const items = deletes.slice(0, deletedPageSize).map((entry) => {
    const reference = { key: entry.object.key, version: "", snapshot: getPrecedingVersion(entry) };
    const control = createRestoreControl(() => "Restore this object?", async () => {
      await restoreObject(reference, reference.key, entry, signal).catch(async (error) => {
        // The version before the delete may be erased.
        const object = error.code === "snapshot_too_old" ? await findLastObject(reference.key, signal) : undefined;
        if (!object) throw error;
        return restoreObject({ key: object.key, version: object.version, snapshot: object.version }, reference.key, entry, signal);
      });
      onRestore(reference.key);
    });
    return createHistoryItem(createLink(reference), [formatTime(entry.time_ms) + (entry.principal ? `, by ${entry.principal}` : "")], control);
  });
  const list = items.length ? createElement("ol", { className: "history" }, ...items) : createPlaceholder("No deleted objects are retained");
  return { content: createBlock("", list, await loadRetentionNotice(prefix, signal)), summary: "Deleted or moved away, including subfolders", nextCursor };
}
