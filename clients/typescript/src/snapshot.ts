import { createHash, randomUUID } from "node:crypto";

import { create, type MessageInitShape } from "@bufbuild/protobuf";

import { hasCode, QuireError, validateKey } from "./errors.js";
import { type ListResult, type ObjectInfo, type ReadRequest, ReadRequestSchema, type ReadResponse, StoreService } from "./quire/v1/quire_pb.js";
import { attemptRenewal, Renewal } from "./renewal.js";
import type { Router } from "./router.js";

const PIN_DELAY_MS = 5_000;
const PAGE_ITEM_COUNT = 1_000;
/** The size of a response of ReadBody. */
const CHUNK_BYTES = 4 << 20;
/** The historySnapshot of a read that applies every erasure and purge before it. */
const FRESH_HISTORY_SNAPSHOT = 2n ** 64n - 1n;

export type ReadKind = "key" | "prefix" | "listing";

export interface StoredObject {
  object: ObjectInfo;
  body: Uint8Array;
}

export interface ListOptions {
  /** Otherwise keys with a further "/" become prefixes. */
  recursive?: boolean;
}

export interface Listing {
  version: bigint;
  entries: ObjectInfo[];
  prefixes: string[];
}

/** Keeps a version readable during an iteration, however slow its consumer is. */
class Pin {
  readonly #pinId = randomUUID();
  #renewal: Renewal | undefined;
  #isRequested = false;

  constructor(private readonly router: Router, private readonly prefix: string) {}

  /** Pins snapshot from pinTime on. */
  keepVersion(snapshot: bigint, historySnapshot: bigint, pinTime: number): void {
    this.#renewal ??= new Renewal(() => {
      this.#isRequested = true;
      return attemptRenewal(this.router.sendRequest(StoreService.method.pinSnapshot, { pinId: this.#pinId, prefix: this.prefix, snapshot, historySnapshot }));
    }, pinTime - performance.now());
  }

  /** Never rejects, since a pin also expires. */
  async releasePin(): Promise<void> {
    await this.#renewal?.stopRenewal();
    if (this.#isRequested) await this.router.sendRequest(StoreService.method.unpinSnapshot, { pinId: this.#pinId }).catch(() => undefined);
  }
}

/** Reads at one version. Reads may run concurrently. */
export class Snapshot {
  readonly #router: Router;
  #version: bigint;
  /** Erasures and purges apply through this version, which the first read fixes. */
  #historySnapshot: bigint;
  /** Proves that the snapshot was open before a later purge. */
  #readTicket: Uint8Array | undefined;
  /** When an iteration needs a pin. A given version may be about to expire. */
  #pinTime = 0;

  constructor(router: Router, version = 0n) {
    this.#router = router;
    this.#version = version;
    this.#historySnapshot = version ? FRESH_HISTORY_SNAPSHOT : 0n;
  }

  /** 0 until the first read has taken a fresh snapshot. */
  get version(): bigint {
    return this.#version;
  }

  /** Returns the attributes and the whole body of key, or undefined if it is absent. */
  async getObject(key: string): Promise<StoredObject | undefined> {
    const result = await this.#readKey(key, true);
    if (!result || BigInt(result.body.length) === result.object.size) return result;
    const chunks: Uint8Array[] = [];
    for await (const chunk of this.#readChunks(result.object)) chunks.push(chunk);
    return { object: result.object, body: new Uint8Array(Buffer.concat(chunks)) };
  }

  /** Returns the attributes of key, or undefined if it is absent. */
  async statObject(key: string): Promise<ObjectInfo | undefined> {
    return (await this.#readKey(key, false))?.object;
  }

  /** Yields the body in chunks, and verifies its SHA-256 before the last one. An absent key is not_found. */
  async *streamBody(key: string): AsyncGenerator<Uint8Array, void> {
    const info = await this.statObject(key);
    if (!info) throw new QuireError("not_found", `key ${JSON.stringify(key)} is absent at version ${this.#version}`);
    yield* this.#readChunks(info);
  }

  /** Returns all entries under prefix. */
  async listObjects(prefix: string, options: ListOptions = {}): Promise<Listing> {
    const pages: ListResult[] = [];
    for await (const page of this.listPages(prefix, options)) pages.push(page);
    const prefixes = pages.flatMap((page) => page.prefixes).map((child) => child.prefix);
    return { version: this.#version, entries: pages.flatMap((page) => page.entries), prefixes };
  }

  /** Yields the pages of listObjects. A transaction depends on the whole listing, also if it stops early. */
  async *listPages(prefix: string, { recursive }: ListOptions = {}): AsyncGenerator<ListResult, void> {
    this.recordRead(recursive ? "prefix" : "listing", prefix);
    const pin = new Pin(this.#router, prefix);
    try {
      for (let start: Uint8Array | undefined, limit = PAGE_ITEM_COUNT; start?.length !== 0; ) {
        let page: ListResult | undefined;
        try {
          [page] = (await this.#sendRead({ lists: [{ prefix, recursive, start, limit }] })).lists;
        } catch (error) {
          // A node with little memory refuses a page with much metadata.
          if (!hasCode(error, "too_large") || limit === 1) throw error;
          limit >>= 1;
          continue;
        }
        if (!page) throw new QuireError("internal", `the response has no listing of ${JSON.stringify(prefix)}`);
        start = page.nextStart;
        if (start.length > 0) pin.keepVersion(this.#version, this.#historySnapshot, this.#pinTime);
        yield page;
      }
    } finally {
      void pin.releasePin();
    }
  }

  protected recordRead(_kind: ReadKind, target: string): void {
    validateKey(target);
  }

  /** @internal */
  protected fetchResponse(request: ReadRequest): Promise<ReadResponse> {
    return this.#router.sendRequest(StoreService.method.read, request);
  }

  async #sendRead(request: Pick<MessageInitShape<typeof ReadRequestSchema>, "gets" | "lists">): Promise<ReadResponse> {
    const [snapshot, requestTime] = [this.#version, performance.now()];
    const response = await this.fetchResponse(create(ReadRequestSchema, { ...request, snapshot, historySnapshot: this.#historySnapshot, readTicket: this.#readTicket }));
    if (!this.#version) [this.#version, this.#pinTime] = [response.snapshot, requestTime + Math.min(PIN_DELAY_MS, Number(response.readWindowMs) / 6)];
    this.#historySnapshot ||= this.#version;
    if (this.#historySnapshot === FRESH_HISTORY_SNAPSHOT) this.#historySnapshot = response.historySnapshot;
    // A concurrent first read may have fixed another version.
    if (snapshot === 0n && response.snapshot !== this.#version) return this.#sendRead(request);
    // The field is a view of the whole response.
    this.#readTicket = Uint8Array.from(response.readTicket);
    return response;
  }

  async #readKey(key: string, withBody: boolean): Promise<StoredObject | undefined> {
    this.recordRead("key", key);
    const [result] = (await this.#sendRead({ gets: [{ key, withBody }] })).gets;
    return result?.object && { object: result.object, body: result.body };
  }

  async *#readChunks({ key, size, sha256 }: ObjectInfo): AsyncGenerator<Uint8Array, void> {
    const pin = new Pin(this.#router, key);
    const digest = createHash("sha256");
    if (size > CHUNK_BYTES) pin.keepVersion(this.#version, this.#historySnapshot, this.#pinTime);
    try {
      for (let offset = 0n; offset < size; ) {
        const request = { snapshot: this.#version, historySnapshot: this.#historySnapshot, readTicket: this.#readTicket, key, offset };
        const { data } = await this.#router.sendRequest(StoreService.method.readBody, request);
        digest.update(data);
        offset += BigInt(data.length);
        if (data.length === 0 || (offset >= size && !digest.digest().equals(sha256))) {
          throw new QuireError("checksum_mismatch", `the received body of key ${JSON.stringify(key)} has a wrong SHA-256`);
        }
        yield data;
      }
    } finally {
      void pin.releasePin();
    }
  }
}
