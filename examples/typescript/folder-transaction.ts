// Moves up to 6 files from TENANT/inbox/ to TENANT/archive/ and rewrites TENANT/inbox.manifest, in
// one transaction. Prints the commit version.
//
// Usage: [QUIRE_URL=http://127.0.0.1:7400] [QUIRE_TOKEN=SECRET] npm start -- TENANT
import { randomUUID } from "node:crypto";
import { setTimeout as sleep } from "node:timers/promises";

// 64-bit numbers are strings, and fields with zero values are absent.
interface ReadResponse {
  snapshot: string;
  turn_ticket?: string;
  turn_pending?: boolean;
  lists: [{ entries?: { key: string }[]; next_start?: string }];
}
interface CommitResponse {
  outcome: { committed?: boolean; version?: string; reason?: string };
}

const { QUIRE_URL = "http://127.0.0.1:7400", QUIRE_TOKEN } = process.env;
const headers = { "Content-Type": "application/json", ...(QUIRE_TOKEN && { Authorization: `Bearer ${QUIRE_TOKEN}` }) };

// Resending is safe for a commit too: the same id and snapshot get the same outcome.
async function callStore<Result>(method: string, request: object): Promise<Result> {
  for (let attempt = 1; ; attempt++) {
    let isTransient = true;
    try {
      const response = await fetch(`${QUIRE_URL}/quire.v1.StoreService/${method}`, {
        method: "POST", headers, body: JSON.stringify(request), signal: AbortSignal.timeout(30_000),
      });
      if (response.ok) return (await response.json()) as Result;
      isTransient = response.status === 429 || response.status >= 500;
      throw new Error(`${method} failed: ${await response.text()}`);
    } catch (error) {
      if (!isTransient || attempt === 6) throw error;
      await sleep(100 * 2 ** attempt);
    }
  }
}

// Waits for the folder's turn, so that concurrent transactions queue instead of aborting each other.
async function listInTurn(prefix: string, turn_ticket?: string): Promise<ReadResponse> {
  const response = await callStore<ReadResponse>("Read", { lists: [{ prefix, limit: 10_000 }], turn_hold_ms: 1000, turn_wait_ms: 2000, turn_ticket });
  return response.turn_pending ? listInTurn(prefix, response.turn_ticket) : response;
}

async function archiveInbox(tenant: string): Promise<string | undefined> {
  const inbox = `${tenant}/inbox/`;
  for (let attempt = 1; ; attempt++) {
    const { snapshot, turn_ticket, lists: [listing] } = await listInTurn(inbox);
    if (listing.next_start) throw new Error(`${inbox} has more than one page`);
    const keys = (listing.entries ?? []).map((entry) => entry.key);
    const moves = keys.slice(0, 6).map((key) => ({ move: { from: key, to: `${tenant}/archive/${key.slice(inbox.length)}` } }));
    const manifest = Buffer.from(`${keys.length - moves.length} files`).toString("base64");
    const { outcome } = await callStore<CommitResponse>("Commit", {
      id: randomUUID(), snapshot, turn_ticket, reads: [{ listing: inbox }],
      writes: [...moves, { put: { key: `${tenant}/inbox.manifest`, body: manifest } }],
    });
    if (outcome.committed) return outcome.version;
    const isRetryable = outcome.reason === "conflict" || outcome.reason === "snapshot_too_old";
    if (!isRetryable || attempt === 100) throw new Error(`the transaction was aborted: ${outcome.reason}`);
    await sleep(Math.random() * 100); // run again with a new snapshot and a new id
  }
}

const tenant = process.argv[2];
if (!tenant) throw new Error("usage: npm start -- TENANT");
console.log(await archiveInbox(tenant));
