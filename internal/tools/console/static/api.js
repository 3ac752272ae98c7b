// Calls to the node that served the page.

/** @import { ObjectInfo, ObjectReference, ObjectVersion, Responses } from "../types.js" */

const tokenStorageKey = "quire-token";
const prefixStorageKey = "quire-token-prefix";
const callTimeoutMs = 15_000;
const pollIntervalMs = 2000;
const maxResponseAgeMs = 5000;

/** Fired on window when the node refuses the credential, or requires one. */
export const unauthenticatedEvent = "quire-unauthenticated";

export class ApiError extends Error {
  /** @param {string} code a Quire error code, or "unreachable" @param {string} message */
  constructor(code, message) {
    super(message);
    this.code = code;
  }
}

export function getToken() {
  return sessionStorage.getItem(tokenStorageKey) ?? "";
}

/** @param {string} token is kept for this tab only; "" removes it */
export function setToken(token) {
  sessionStorage.setItem(tokenStorageKey, token);
  sessionStorage.removeItem(prefixStorageKey);
}

/** Returns and stores the prefix to which the token is confined, or "". @param {AbortSignal} signal */
export async function loadTokenPrefix(signal) {
  const { token_prefix: prefix = "" } = await callMethod("ClusterService/GetEndpoints", {}, signal);
  sessionStorage.setItem(prefixStorageKey, prefix);
  return prefix;
}

/** Returns the token's prefix instead of a prefix that contains it. @param {string} prefix */
export function narrowPrefix(prefix) {
  const tokenPrefix = sessionStorage.getItem(prefixStorageKey) ?? "";
  return tokenPrefix.startsWith(prefix) ? tokenPrefix : prefix;
}

/** @param {string} path @param {RequestInit & { headers?: Record<string, string> }} request */
async function sendRequest(path, request) {
  const token = getToken();
  const headers = token ? { ...request.headers, Authorization: `Bearer ${token}` } : request.headers;
  const response = await fetch(path, { ...request, headers }).catch(() => {
    throw new ApiError("unreachable", `The node at ${location.host} does not respond.`);
  });
  if (response.ok) return response;
  /** @type {{ code?: string, message?: string }} */
  const body = await response.json().catch(() => ({}));
  const code = response.headers.get("Quire-Error-Code") ?? body.code ?? "internal";
  // A call that was aborted, or sent with an earlier token, says nothing about the current one.
  if (code === "unauthenticated" && token === getToken() && !request.signal?.aborted) dispatchEvent(new Event(unauthenticatedEvent));
  const message = body.message ?? `HTTP status ${response.status}`;
  throw new ApiError(code, message.startsWith(`${code}: `) ? message.slice(code.length + 2) : message);
}

/**
 * @template {keyof Responses} Method
 * @param {Method} method @param {object} request @param {AbortSignal} signal
 * @returns {Promise<Responses[Method]>}
 */
export async function callMethod(method, request, signal) {
  const response = await sendRequest(`/quire.v1.${method}`, {
    method: "POST",
    headers: { "Content-Type": "application/json" },
    body: JSON.stringify(request),
    signal: AbortSignal.any([signal, AbortSignal.timeout(callTimeoutMs)]),
  });
  return response.json();
}

/**
 * Calls method periodically while the tab is visible, until signal aborts. onError also runs when
 * the last response reaches maxResponseAgeMs.
 * @template {keyof Responses} Method
 * @param {Method} method @param {AbortSignal} signal
 * @param {(response: Responses[Method]) => void} onResponse @param {(error: unknown) => void} onError
 */
export async function pollMethod(method, signal, onResponse, onError) {
  const expiryError = new ApiError("unreachable", `The node at ${location.host} has sent no update for ${maxResponseAgeMs / 1000} s.`);
  let expiryTimer;
  while (!signal.aborted) {
    try {
      onResponse(await callMethod(method, {}, signal));
      clearTimeout(expiryTimer);
      expiryTimer = setTimeout(() => onError(expiryError), maxResponseAgeMs);
    } catch (error) {
      clearTimeout(expiryTimer);
      onError(error);
    }
    await new Promise((resolve) => setTimeout(resolve, pollIntervalMs));
    if (document.hidden) await new Promise((resolve) => document.addEventListener("visibilitychange", resolve, { once: true }));
  }
}

/**
 * After the restore of a backup, a current object has a higher version than its entry in the history.
 * @param {ObjectInfo | undefined} first @param {ObjectInfo | undefined} second
 */
function isSameWrite(first, second) {
  return JSON.stringify({ ...first, version: "" }) === JSON.stringify({ ...second, version: "" });
}

/**
 * Reads the first length bytes of exactly the referenced version. It tries the latest snapshot first,
 * because an unchanged object stays readable after reference.snapshot has left the read window.
 * @param {ObjectReference} reference @param {number} length @param {AbortSignal} signal
 */
export async function readObject({ key, version, snapshot }, length, signal) {
  const readSnapshots = version && snapshot ? [undefined, snapshot] : [snapshot || undefined];
  let latestObject;
  for (const readSnapshot of readSnapshots) {
    try {
      const response = await callMethod("StoreService/ReadBody", { key, length, snapshot: readSnapshot }, signal);
      if (!readSnapshot) latestObject = response.object;
      if (!version || response.object.version === version) return { ...response, isLatest: isSameWrite(response.object, latestObject) };
    } catch (error) {
      if (!version || !(error instanceof ApiError) || !["not_found", "snapshot_too_old"].includes(error.code)) throw error;
    }
  }
  throw new ApiError("snapshot_too_old", `Version ${version} of “${key}” is no longer readable: the object was overwritten, moved or deleted.`);
}

/** Saves the body of the referenced version as a file. @param {ObjectReference} reference @param {AbortSignal} signal */
export async function downloadObject(reference, signal) {
  const { key } = reference;
  // A link cannot report an error to the page, so this read finds a readable snapshot first.
  const { snapshot } = await readObject(reference, 1, signal);
  // A browser would resolve ".." segments if the key were in the path.
  const path = `/v1/objects/?${new URLSearchParams({ key, snapshot })}`;
  const link = document.createElement("a");
  link.download = key.split("/").findLast(Boolean) ?? "object";
  link.href = path;
  if (getToken()) {
    // A link cannot send a header. A blob URL has the console's origin, so its type must be inert.
    const body = await (await sendRequest(path, {})).blob();
    link.href = URL.createObjectURL(new Blob([body], { type: "application/octet-stream" }));
    setTimeout(() => URL.revokeObjectURL(link.href), 60_000);
  }
  link.click();
}

/**
 * Commits the object of source under key, unless key has been written since newestEntry.
 * @param {Required<ObjectReference>} source @param {string} key @param {ObjectVersion} newestEntry @param {AbortSignal} signal
 */
export async function restoreObject(source, key, newestEntry, signal) {
  const { snapshot, gets: [{ object }] } = await callMethod("StoreService/Read", { gets: [{ key }] }, signal);
  let isUnchanged = isSameWrite(object, newestEntry.deleted ? undefined : newestEntry.object);
  if (isUnchanged && newestEntry.deleted) {
    // The key may have been created and deleted again. The commit detects any write after snapshot.
    const { versions = [] } = await callMethod("HistoryService/ListVersions", { key, limit: 1 }, signal);
    isUnchanged = versions[0]?.object.version === newestEntry.object.version;
  }
  if (!isUnchanged) throw new ApiError("conflict", `“${key}” has changed since this list was loaded. Reload the page.`);
  const copy = { from: source.key, to: key, overwrite: true, past: { version: source.snapshot } };
  // A browser resends a request whose reused connection has closed. With an id, the resend gets the first outcome.
  const nonce = Array.from(crypto.getRandomValues(new Uint8Array(12)), (byte) => byte.toString(16).padStart(2, "0")).join("");
  const id = `v${snapshot}.${nonce}`;
  const { outcome } = await callMethod("StoreService/Commit", { id, snapshot, reads: [{ key }], writes: [{ copy }] }, signal).catch((error) => {
    throw error.code === "unreachable" ? new ApiError("outcome_unknown", `${error.message} The restore may have committed. Reload the page.`) : error;
  });
  if (!outcome.committed) throw new ApiError(outcome.reason ?? "conflict", `The restore of “${key}” was aborted. Reload the page.`);
}
