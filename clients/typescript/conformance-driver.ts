// Executes the commands of the conformance suite. clients/conformance/driver_test.go defines the protocol.
import { createHash } from "node:crypto";
import { createInterface } from "node:readline";
import { Readable } from "node:stream";

import { Client, type ClientOptions, QuireError, SearchOrder, type Snapshot, type Transaction } from "quire-client";

interface Step {
  operation: string;
  key: string;
  value: string;
  repeatCount: number;
  recursive: boolean;
  checkpointPath?: string;
  failsOnce: boolean;
  isWrapped: boolean;
  pauses: boolean;
}

interface Command {
  operation: "transact" | "snapshot" | "resolve" | "search" | "watch" | "concurrent";
  steps: Step[] | null;
  idempotencyKey: string;
  retryTimeoutMs?: number;
  id: string;
  version: string;
  prefix: string;
  text: string;
  contentType: string;
  count: number;
}

const lines = createInterface({ input: process.stdin })[Symbol.asyncIterator]();
/** The source of the step "drain". */
let stream: Iterable<Uint8Array> | undefined;

function writeReply(reply: object): void {
  console.log(JSON.stringify(reply, (_, value: unknown) => (typeof value === "bigint" ? value.toString() : value)));
}

async function getText(snapshot: Snapshot, key: string): Promise<string | undefined> {
  const result = await snapshot.getObject(key);
  return result && new TextDecoder().decode(result.body);
}

function* generateChunks(body: Uint8Array, failsOnce: boolean): Generator<Uint8Array> {
  yield body.subarray(0, 1000);
  if (failsOnce) throw new Error("the source failed");
  yield body.subarray(1000);
}

/** Returns an iterable that continues where the previous one has stopped, and that is no iterator itself. */
function createResumingSource(body: Uint8Array, failsOnce: boolean): Iterable<Uint8Array> {
  let offset = 0;
  return {
    *[Symbol.iterator]() {
      while (offset < body.length) {
        yield body.subarray(offset, (offset += 1000));
        if (failsOnce && offset === 1000) throw new Error("the source failed");
      }
    },
  };
}

async function waitForLine(): Promise<void> {
  writeReply({ isPaused: true });
  await lines.next();
}

/** Pauses after the first item, if pauses is set. */
async function* insertPause<Item>(items: AsyncIterable<Item> | Iterable<Item>, pauses: boolean): AsyncGenerator<Item> {
  for await (const item of items) {
    yield item;
    if (pauses) await waitForLine();
    pauses = false;
  }
}

async function runReadStep(snapshot: Snapshot, { operation, key, recursive, pauses }: Step): Promise<string[]> {
  switch (operation) {
    case "get":
      return [(await getText(snapshot, key)) ?? "absent"];
    case "stat": {
      const info = await snapshot.statObject(key);
      return [info ? `${info.size} ${info.contentType} ${info.metadata.note}` : "absent"];
    }
    case "list": {
      if (pauses) {
        const keys: string[] = [];
        for await (const page of insertPause(snapshot.listPages(key), pauses)) keys.push(...page.entries.map((entry) => entry.key));
        return keys;
      }
      const listing = await snapshot.listObjects(key, { recursive });
      return [...listing.entries.map((entry) => entry.key), ...listing.prefixes];
    }
    case "download": {
      const digest = createHash("sha256");
      for await (const chunk of insertPause(snapshot.streamBody(key), pauses)) digest.update(chunk);
      return [digest.digest("hex")];
    }
    case "pause":
      await waitForLine();
      return [];
    default:
      throw new Error("the transaction function failed");
  }
}

async function runStep(client: Client, transaction: Transaction, step: Step): Promise<string[]> {
  const { operation, key, value, repeatCount, recursive, checkpointPath, failsOnce, isWrapped, pauses } = step;
  const body = Buffer.from(value.repeat(Math.max(repeatCount, 1)));
  switch (operation) {
    case "increment": {
      const [first, second] = await Promise.all([getText(transaction, key), getText(transaction, key)]);
      if (first !== second) throw new Error(`concurrent reads of one transaction returned ${first} and ${second}`);
      transaction.putObject(key, String(Number(first ?? 0) + 1));
      break;
    }
    case "put":
      transaction.putObject(key, body, { contentType: "text/plain", metadata: { note: "é" } });
      break;
    case "upload": {
      // At offset 1000, the second chunk of a large body begins inside a part and crosses its end.
      const splitOffset = pauses ? -1 : 1000;
      const chunks = insertPause([body.subarray(0, splitOffset), body.subarray(splitOffset)], pauses);
      transaction.putObject(key, await client.uploadBody(Readable.from(chunks), { checkpointPath }));
      break;
    }
    case "reupload": {
      const source = checkpointPath && !isWrapped ? generateChunks(body, failsOnce) : createResumingSource(body, failsOnce);
      const uploadSource = () => client.uploadBody(isWrapped ? insertPause(source, false) : source, { checkpointPath });
      await uploadSource().catch(() => undefined);
      transaction.putObject(key, await uploadSource());
      break;
    }
    case "drain":
      transaction.putObject(key, await client.uploadBody(insertPause((stream ??= createResumingSource(body, false)), false)));
      break;
    case "close":
      void lines.next().then(() => {
        client.close();
      });
      break;
    case "delete":
      transaction.deleteObject(key, { recursive });
      break;
    case "move":
      transaction.moveObject(key, value, { recursive });
      break;
    case "copy":
      transaction.copyObject(key, value, { recursive });
      break;
    default:
      return runReadStep(transaction, step);
  }
  return [];
}

async function runCommand(client: Client, command: Command): Promise<object> {
  const values: string[] = [];
  const [version, steps] = [BigInt(command.version), command.steps ?? []];
  switch (command.operation) {
    case "transact": {
      const runSteps = async (transaction: Transaction) => {
        values.length = 0;
        for (const step of steps) values.push(...(await runStep(client, transaction, step)));
      };
      const { transactionId, ...result } = await client.runTransaction(runSteps, { idempotencyKey: command.idempotencyKey || undefined, retryTimeoutMs: command.retryTimeoutMs });
      return { id: transactionId, ...result, values };
    }
    case "snapshot": {
      const snapshot = client.getSnapshot(version);
      for (const step of steps) values.push(...(await runReadStep(snapshot, step)));
      break;
    }
    case "concurrent": {
      const putKey = (index: number) => client.runTransaction(async (transaction) => {
        for (const step of steps) await runStep(client, transaction, step);
        transaction.putObject(`${command.prefix}${index}.txt`, "");
      });
      const results = await Promise.allSettled(Array.from({ length: command.count }, (_, index) => putKey(index)));
      return { values: results.map((result) => (result.status === "rejected" ? (result.reason as QuireError).code : "")) };
    }
    case "resolve":
      return { version: (await client.resolveOutcome(command.id, version)).version };
    case "search": {
      const filtered = { filter: { contentTypes: [command.contentType], metadata: { note: "é" } }, order: SearchOrder.NEWEST_FIRST };
      const pages = client.searchPages({ query: { case: "text", value: command.text }, scope: command.prefix, minVersion: version, limit: command.count, ...(command.contentType ? filtered : {}) });
      for await (const page of pages) values.push(...page.hits.map((hit) => hit.key));
      break;
    }
    case "watch":
      for await (const event of client.watchPrefix(command.prefix, { after: version })) {
        if (values.push(`${event.version} ${event.changes.length}`) === command.count) break;
      }
  }
  return { values };
}

let client: Client | undefined;
for await (const line of lines) {
  try {
    if (client) {
      writeReply(await runCommand(client, JSON.parse(line) as Command));
    } else {
      client = await Client.connect(JSON.parse(line) as ClientOptions);
      writeReply({});
    }
  } catch (error) {
    if (error instanceof QuireError) writeReply({ code: error.code, message: error.message, id: error.transactionId, version: error.snapshot });
    else writeReply({ code: "function_error", message: String(error) });
  }
}
