import { createHash, randomBytes } from "node:crypto";

import type { Committer, Decision } from "./commit.js";
import { hasCode, QuireError, validateKey } from "./errors.js";
import { type CommitRequest, type Outcome, StoreService } from "./quire/v1/quire_pb.js";
import { type Router, waitForRetry } from "./router.js";
import { Transaction } from "./transaction.js";
import { Turns } from "./turns.js";
import { sendParts, UploadLeases } from "./upload.js";

const MAX_EMBEDDED_BODY_BYTES = 256 << 10;
const MAX_EMBEDDED_TOTAL_BYTES = 8 << 20;
/** Uploading a body of at most this size does not shrink the request. */
const MAX_HANDLE_BYTES = 256;
/** The shortest conflict window. */
const SLOW_COMMIT_MS = 1_000;

export type TransactionFunction = (transaction: Transaction) => Promise<void> | void;

export interface TransactionOptions {
  /** At most one call per key ever commits, and later calls return its result. */
  idempotencyKey?: string;
  /** How long conflicts are retried after the first attempt. The default is 60,000. */
  retryTimeoutMs?: number;
}

/** A commit. Without writes, transactionId is empty and version is the snapshot. */
export interface Result {
  transactionId: string;
  version: bigint;
  attemptCount: number;
}

function computeDigest(data: string | Uint8Array): string {
  return createHash("sha256").update(data).digest("hex");
}

/**
 * The attempts of one call of Client.runTransaction.
 * Callers advance the id of an idempotency key only past a logged abort, so at most one of its ids commits.
 */
export class TransactionRunner {
  readonly leases: UploadLeases;
  readonly #keyDigest: string | undefined;
  readonly #retryTimeoutMs: number;
  readonly #handlesByDigest = new Map<string, Uint8Array>();
  readonly #turns: Turns;
  /** The decision of the attempt's commit, if that has had a conflict. */
  #conflict: Decision | undefined;
  #uploadsAllBodies = false;
  #commitTime = Infinity;
  #idNumber = 1;
  #attemptCount = 0;

  constructor(
    private readonly router: Router,
    private readonly committer: Committer,
    private readonly runFunction: TransactionFunction,
    { idempotencyKey, retryTimeoutMs = 60_000 }: TransactionOptions,
  ) {
    if (idempotencyKey === "") throw new QuireError("invalid_argument", "idempotencyKey is empty");
    validateKey(idempotencyKey ?? "");
    this.#keyDigest = idempotencyKey && computeDigest(idempotencyKey).slice(0, 32);
    this.#retryTimeoutMs = retryTimeoutMs;
    this.#turns = new Turns(router);
    this.leases = new UploadLeases(router);
  }

  async runTransaction(): Promise<Result> {
    if (!this.#keyDigest) return this.#runAttempts();
    let result = await this.#findEarlierCommit();
    // If this call commits nothing, the request of a crashed caller may be in flight, or may have been the cause.
    try {
      result ??= await this.#runAttempts();
    } catch (error) {
      if (!hasCode(error, "outcome_unknown", "outcome_expired", "unavailable")) result = await this.#resolveIdempotencyKey();
      if (!result) throw error;
    }
    return result.transactionId ? result : ((await this.#resolveIdempotencyKey()) ?? result);
  }

  async #runAttempts(): Promise<Result> {
    let deadline: number | undefined;
    const uploadedKeys = new Set<string>();
    for (;;) {
      this.#attemptCount++;
      this.#commitTime = Infinity;
      this.#turns.beginAttempt();
      const transaction = new Transaction(this.router, this.#turns, uploadedKeys);
      let request: CommitRequest | undefined;
      try {
        await this.runFunction(transaction);
        request = transaction.finishRequest();
        return await this.#commitRequest(request);
      } catch (error) {
        if (!(error instanceof QuireError)) throw error;
        if (request && error.outcome) this.#idNumber++;
        const isRetryable = error.code === "snapshot_too_old" || (request && this.#isRetryableAbort(error));
        if (request && isRetryable) await this.#shrinkSlowRequest(request, error);
        // The uploads of the first attempt may outlast both its snapshot and the timeout.
        deadline ??= performance.now() + this.#retryTimeoutMs;
        if (!isRetryable || performance.now() >= deadline) throw error;
      } finally {
        await transaction.waitForFirstRead();
        await this.#turns.endAttempt();
      }
      const conflict = this.#conflict;
      this.#conflict = undefined;
      if (!(conflict && (await this.#turns.queueRetry(conflict, deadline)))) await waitForRetry(this.#attemptCount);
    }
  }

  #isRetryableAbort({ code, outcome }: QuireError): boolean {
    // Another call with the same idempotency key causes id_reused and the reason "resolved".
    const reasons = ["conflict", "snapshot_too_old", ...(this.#keyDigest ? ["resolved"] : [])];
    return code === "id_reused" || (code === "aborted" && reasons.includes(outcome?.reason ?? ""));
  }

  async #commitRequest(request: CommitRequest): Promise<Result> {
    if (request.writes.length === 0) return this.#buildResult("", request.snapshot || (await this.#fetchSnapshot()));
    await this.committer.resolveEarlierCommits(request);
    await this.#uploadLargeBodies(request);
    request.snapshot ||= await this.#fetchSnapshot();
    request.id = this.#keyDigest ? this.#getIdempotencyId() : `v${request.snapshot}.${randomBytes(12).toString("hex")}`;
    this.#commitTime = performance.now();
    this.#turns.transferTurn(request);
    const decision = await this.committer.obtainDecision(request);
    const { outcome, idReused, conflictKey } = decision;
    if (outcome.reason === "conflict") this.#conflict = decision;
    if (outcome.committed) return this.#buildResult(request.id, outcome.version);
    let message = `${outcome.reason}: transaction ${request.id}, attempt ${this.#attemptCount}`;
    if (conflictKey) message += `: key ${JSON.stringify(conflictKey)} was written after snapshot ${request.snapshot}`;
    const error = new QuireError(idReused ? "id_reused" : "aborted", message);
    [error.transactionId, error.snapshot, error.outcome] = [request.id, request.snapshot, outcome];
    throw error;
  }

  async #uploadLargeBodies(request: CommitRequest): Promise<void> {
    let embeddedBytes = 0;
    for (const { operation } of request.writes) {
      if (operation.case !== "put") continue;
      const put = operation.value;
      const maxBytes = this.#uploadsAllBodies ? MAX_HANDLE_BYTES : Math.min(MAX_EMBEDDED_BODY_BYTES, MAX_EMBEDDED_TOTAL_BYTES - embeddedBytes);
      if (put.body.length <= maxBytes) {
        embeddedBytes += put.body.length;
        continue;
      }
      const digest = computeDigest(put.body);
      put.uploadHandle = this.#handlesByDigest.get(digest) ?? (await sendParts(this.router, this.leases, [put.body])).handle;
      put.body = new Uint8Array();
      this.#handlesByDigest.set(digest, put.uploadHandle);
    }
  }

  /** Uploads the bodies of a request whose snapshot has expired in transit, as that of the next one would. */
  async #shrinkSlowRequest(request: CommitRequest, { code, outcome }: QuireError): Promise<void> {
    if (![code, outcome?.reason].includes("snapshot_too_old") || performance.now() - this.#commitTime < SLOW_COMMIT_MS) return;
    this.#uploadsAllBodies = true;
    await this.#uploadLargeBodies(request);
  }

  async #fetchSnapshot(): Promise<bigint> {
    return (await this.router.sendRequest(StoreService.method.read, {})).snapshot;
  }

  #buildResult(transactionId: string, version: bigint): Result {
    return { transactionId, version, attemptCount: this.#attemptCount };
  }

  /** Returns the current id. Its format is stored, and equal in all clients. */
  #getIdempotencyId(): string {
    return `k${this.#keyDigest}.${this.#idNumber}`;
  }

  /** Advances to the first id that is committed or undecided. */
  async #findEarlierCommit(): Promise<Result | undefined> {
    for (; ; this.#idNumber++) {
      const outcome = await this.committer.getOutcome(this.#getIdempotencyId());
      if (!outcome || outcome.committed) return this.#convertOutcome(outcome);
    }
  }

  /** Returns the key's commit, or undefined once no request of an earlier call can commit. */
  async #resolveIdempotencyKey(): Promise<Result | undefined> {
    const earlier = await this.#findEarlierCommit();
    return earlier ?? this.#convertOutcome(await this.committer.resolveOutcome(this.#getIdempotencyId(), await this.#fetchSnapshot()));
  }

  #convertOutcome(outcome: Outcome | undefined): Result | undefined {
    return outcome?.committed ? this.#buildResult(this.#getIdempotencyId(), outcome.version) : undefined;
  }
}
