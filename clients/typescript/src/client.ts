import { create, type MessageInitShape } from "@bufbuild/protobuf";

import { Committer } from "./commit.js";
import { hasCode } from "./errors.js";
import { type Outcome, StoreService } from "./quire/v1/quire_pb.js";
import { type Change, type SearchRequest, SearchRequestSchema, type SearchResponse, SearchService, type WatchedTransaction, WatchedTransactionSchema } from "./quire/v1/search_pb.js";
import { type Result, type TransactionFunction, type TransactionOptions, TransactionRunner } from "./retry.js";
import { type ClientOptions, Router } from "./router.js";
import { Snapshot } from "./snapshot.js";
import type { BodySource } from "./source.js";
import { type Upload, uploadBody, type UploadOptions } from "./upload.js";

const DEFAULT_SEARCH_WAIT_MS = 5_000n;
const MAX_SEARCH_WAIT_MS = 30_000n;
const SEARCH_POLL_WAIT_MS = 5_000;
const WATCH_WAIT_MS = 2_000n;
const MAX_WATCH_RESPONSE_BYTES = 2 << 20;

export interface WatchOptions {
  /** The watch starts above this version. By default it starts when the iteration does. */
  after?: bigint;
  /** Adds events without changes, whose versions can resume the watch of an idle prefix. */
  withProgress?: boolean;
  /** Ends the iteration with the signal's reason. */
  signal?: AbortSignal;
}

/** A connection to one cluster. */
export class Client {
  readonly #committer: Committer;

  private constructor(private readonly router: Router) {
    this.#committer = new Committer(router);
  }

  static async connect(options: ClientOptions): Promise<Client> {
    const router = new Router(options);
    try {
      await router.connect();
    } catch (error) {
      router.close();
      throw error;
    }
    return new Client(router);
  }

  close(): void {
    this.router.close();
  }

  /** Calls runFunction and commits its writes. After a conflict, calls it again. */
  async runTransaction(runFunction: TransactionFunction, options: TransactionOptions = {}): Promise<Result> {
    const runner = new TransactionRunner(this.router, this.#committer, runFunction, options);
    try {
      return await runner.runTransaction();
    } finally {
      runner.leases.stopRenewals();
    }
  }

  /** Returns a reader at version. By default it includes every commit acknowledged before its first read. */
  getSnapshot(version = 0n): Snapshot {
    return new Snapshot(this.router, version);
  }

  /** Returns the decision of transactionId, or undefined if the transaction may still commit. */
  getOutcome(transactionId: string): Promise<Outcome | undefined> {
    return this.#committer.getOutcome(transactionId);
  }

  /** Returns the decision of transactionId, and logs an abort if there is none. Safe to repeat. */
  resolveOutcome(transactionId: string, snapshot: bigint): Promise<Outcome> {
    return this.#committer.resolveOutcome(transactionId, snapshot);
  }

  /** Streams source. Pass the result to Transaction.putObject within the upload lease. */
  uploadBody(source: BodySource, options?: UploadOptions): Promise<Upload> {
    return uploadBody(this.router, source, options);
  }

  /** Restarts the lease of an uncommitted upload. */
  async renewUpload(upload: Upload): Promise<void> {
    await this.router.sendRequest(StoreService.method.renewUpload, { handleOrPart: upload.handle });
  }

  /** Yields all pages of a search, at one version. */
  async *searchPages(search: MessageInitShape<typeof SearchRequestSchema>): AsyncGenerator<SearchResponse, void> {
    const request = create(SearchRequestSchema, { ...search });
    request.maxWaitMs ||= request.minVersion ? MAX_SEARCH_WAIT_MS : DEFAULT_SEARCH_WAIT_MS;
    do {
      const page = await this.#fetchSearchPage(request);
      request.pageToken = page.nextPageToken;
      yield page;
    } while (request.pageToken.length > 0);
  }

  /** Waits for maxWaitMs in total, also if a node refuses without waiting. */
  async #fetchSearchPage(request: SearchRequest): Promise<SearchResponse> {
    const deadline = performance.now() + Number(request.maxWaitMs);
    for (let attemptCount = 1; ; attemptCount++) {
      // Short waits detect a silent node early.
      const maxWaitMs = BigInt(Math.max(1, Math.min(SEARCH_POLL_WAIT_MS, Math.floor(deadline - performance.now()))));
      try {
        return await this.router.sendRequest(SearchService.method.search, { ...request, maxWaitMs }, { serverWaitMs: maxWaitMs, isPaid: attemptCount > 1 });
      } catch (error) {
        if (!hasCode(error, "index_unavailable")) throw error;
        await this.router.payForRetry(attemptCount, deadline);
        if (performance.now() >= deadline) throw error;
      }
    }
  }

  /** Yields each transaction under prefix once, whole and in version order. */
  async *watchPrefix(prefix: string, { after = 0n, withProgress, signal }: WatchOptions = {}): AsyncGenerator<WatchedTransaction, never> {
    let changes: Change[] = [];
    let readTicket: Uint8Array = new Uint8Array();
    for (let startKey = "", yieldedVersion = after; ; ) {
      // A request that does not wait fixes the start, so that a failover cannot skip a commit.
      const maxWaitMs = after ? WATCH_WAIT_MS : 0n;
      const request = { prefix, after, startKey, readTicket, maxWaitMs, maxResponseBytes: MAX_WATCH_RESPONSE_BYTES };
      const response = await this.router.sendRequest(SearchService.method.watch, request, { serverWaitMs: maxWaitMs, signal });
      [after, startKey, readTicket] = [response.through, response.nextStartKey, response.readTicket];
      for (const part of response.transactions) {
        for (const change of part.changes) changes.push(change);
        if (startKey) continue;
        yield { ...part, changes };
        [changes, yieldedVersion] = [[], part.version];
      }
      if (withProgress && after > yieldedVersion) {
        yieldedVersion = after;
        yield create(WatchedTransactionSchema, { version: after });
      }
    }
  }
}
