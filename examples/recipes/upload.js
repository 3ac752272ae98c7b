// Uploads a file from a browser, through the handler of uploadproxy.go.

const partBytes = 4 << 20;
/** Stored parts stay valid for at least half of the upload lease. */
const retryTimeoutMs = 300_000;
const requestTimeoutMs = 120_000;

/** Resends an idempotent request after a broken connection or a transient error. */
async function sendRequest(path, headers, body) {
  for (const deadline = Date.now() + retryTimeoutMs; ; await new Promise((resolve) => setTimeout(resolve, 500))) {
    let isTransient = true;
    try {
      const response = await fetch(path, { method: "POST", headers, body, signal: AbortSignal.timeout(requestTimeoutMs) });
      if (response.ok) return await response.json();
      // A call gets 500 for outcome_unknown, and 429 for both overloaded and quota_exceeded.
      isTransient = [429, 500, 502, 503, 504].includes(response.status) && response.headers.get("Quire-Error-Code") !== "quota_exceeded";
      throw new Error(`${path} returned ${response.status}: ${await response.text()}`);
    } catch (error) {
      if (!isTransient || Date.now() > deadline) throw error;
    }
  }
}

/**
 * Stores file, a File or Blob, at key and returns the commit version.
 * token is an expiring token for the user's prefix: `quire token create --prefix acme/ --expires 1h --separate`.
 */
export async function uploadFile(token, key, file, onProgress = () => {}) {
  const headers = { Authorization: `Bearer ${token}` };
  const callStore = (method, request) =>
    sendRequest(`/quire.v1.StoreService/${method}`, { ...headers, "Content-Type": "application/json" }, JSON.stringify(request));

  const parts = [];
  for (let offset = 0; offset < file.size; offset += partBytes) {
    const data = await file.slice(offset, offset + partBytes).arrayBuffer();
    const { part } = await sendRequest("/v1/uploads/parts", { ...headers, "Quire-Previous-Part": parts.at(-1) ?? "" }, new Blob([data]));
    parts.push(part);
    onProgress(offset + data.byteLength);
  }
  const { handle } = await callStore("FinishUpload", { parts, expected_size: file.size });

  const writes = [{ put: { key, upload_handle: handle, content_type: file.type } }];
  for (const deadline = Date.now() + retryTimeoutMs; ; ) {
    // A resend with the same id and snapshot gets the same outcome.
    const { snapshot } = await callStore("Read", {});
    const nonce = Array.from(crypto.getRandomValues(new Uint8Array(12)), (byte) => byte.toString(16).padStart(2, "0")).join("");
    const { outcome } = await callStore("Commit", { id: `v${snapshot}.${nonce}`, snapshot, reads: [{ key }], writes });
    if (outcome.committed) return outcome.version;
    // The snapshot expires if the commit is delayed. A conflict means that somebody else has written the key.
    if (outcome.reason !== "snapshot_too_old" || Date.now() > deadline) throw new Error(`the commit of ${key} was aborted: ${outcome.reason}`);
  }
}
