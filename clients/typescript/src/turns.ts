// Queues contending transactions. Turns and leases are advisory: only the commit validates reads.
import { randomInt } from "node:crypto";

import { create } from "@bufbuild/protobuf";

import type { Decision } from "./commit.js";
import { QuireError } from "./errors.js";
import { type CommitRequest, type ReadRequest, type ReadResponse, StoreService, TakeTurnRequestSchema } from "./quire/v1/quire_pb.js";
import { Renewal } from "./renewal.js";
import type { Router } from "./router.js";

/** The term of a folder turn, unless the previous attempt was slower. It includes the commit. */
const DEFAULT_HOLD_MS = 350;
const MAX_HOLD_MS = 2_000;
const MIN_LEASE_TERM_MS = 1_000;
export const MAX_LEASE_TERM_MS = 8_000;
/** The longest wait of one request at a node. */
const MAX_TURN_WAIT_MS = 2_000;
const RENEWAL_INTERVAL_MS = 250;
/** A lease is renewed for this multiple of the previous attempt's duration, so a function that hangs blocks no writer. */
const RENEWAL_FACTOR = 4;
/** The conflicts before a range lease: of any transaction, and of a fast one in the folder of its turn. */
const MAX_UNQUEUED_CONFLICT_COUNT = 2;
const MAX_TURN_CONFLICT_COUNT = 12;

function getTimeMs(): number {
  return Math.floor(performance.now());
}

/** The folder turn or range lease of each attempt of one transaction. The rules are equal in all clients. */
export class Turns {
  /** The turn or lease that the attempt has or waits for, until its commit takes it over. */
  #ticket = 0n;
  #lease = create(TakeTurnRequestSchema);
  #renewal: Renewal | undefined;
  #conflictCount = 0;
  /** The folder of the attempt's turn, and the folder in which the previous attempt had a conflict. */
  #listedFolder: string | undefined;
  #conflictFolder: string | undefined;
  #startTimeMs = 0;
  #functionDurationMs = 0;
  #attemptDurationMs = 0;

  constructor(private readonly router: Router) {}

  beginAttempt(): void {
    [this.#startTimeMs, this.#listedFolder] = [getTimeMs(), undefined];
  }

  /** Sends a read that selects the snapshot. One that lists a folder waits for its turn, unless under a lease. */
  async sendFirstRead(request: ReadRequest): Promise<ReadResponse> {
    const [list] = request.lists;
    if (this.#ticket || !list || list.recursive) return this.router.sendRequest(StoreService.method.read, request);
    const query = { ...request, turnRetry: this.#conflictFolder !== undefined, turnHoldMs: Math.min(Math.max(2 * this.#attemptDurationMs, DEFAULT_HOLD_MS), MAX_HOLD_MS) };
    for (let [deadline, refusalCount] = [performance.now() + this.router.timeoutMs, 0]; ; ) {
      query.timeoutMs = Math.ceil(Math.min(Math.max(deadline - performance.now(), 1), 2 ** 32 - 1));
      const isPaid = refusalCount > 0 && !query.turnTicket;
      const response = await this.router.sendRequest(StoreService.method.read, query, { serverWaitMs: BigInt(query.turnWaitMs), isPaid });
      this.#ticket = query.turnTicket = response.turnTicket;
      if (response.turnRefusal) await this.router.payForRetry(++refusalCount, deadline);
      else if (!response.turnPending) {
        [this.#startTimeMs, this.#listedFolder] = [getTimeMs(), list.prefix];
        return response;
      }
      if (performance.now() >= deadline) {
        const cause = response.turnRefusal || `other transactions are queued for ${JSON.stringify(list.prefix)}`;
        throw new QuireError("overloaded", `no turn within ${this.router.timeoutMs} ms: ${cause}`);
      }
      query.turnWaitMs = Math.min(query.timeoutMs, MAX_TURN_WAIT_MS);
    }
  }

  /** Passes the turn to request, which ends it. */
  transferTurn(request: CommitRequest): void {
    [request.turnTicket, this.#ticket] = [this.#ticket, 0n];
    [request.turnHoldMs, request.describesLease, request.heldLease] = [DEFAULT_HOLD_MS, true, this.#lease.lease];
    this.#functionDurationMs = getTimeMs() - this.#startTimeMs;
  }

  /** Stops the renewals, and releases a turn that no commit has used. Safe to repeat. */
  async endAttempt(): Promise<void> {
    void this.#renewal?.stopRenewal();
    const ticket = this.#ticket;
    [this.#ticket, this.#renewal] = [0n, undefined];
    if (ticket) await this.router.sendOnce(StoreService.method.endTurn, { ticket, isAbandoned: this.#listedFolder === undefined }, DEFAULT_HOLD_MS);
  }

  /** Returns whether the next attempt has a lease or will take a turn first, and so needs no backoff. */
  async queueRetry({ contention, lease }: Decision, deadline: number): Promise<boolean> {
    this.#conflictCount++;
    this.#attemptDurationMs = getTimeMs() - this.#startTimeMs;
    // The response to a resent commit names no contention.
    this.#conflictFolder = !contention || contention.name === this.#listedFolder ? this.#listedFolder : undefined;
    const isSlow = this.#functionDurationMs >= DEFAULT_HOLD_MS;
    if (this.#conflictFolder !== undefined) {
      const isFast = !isSlow && 2 * this.#functionDurationMs <= this.#attemptDurationMs;
      if (isFast && this.#conflictCount <= MAX_TURN_CONFLICT_COUNT) return true;
    } else if (!(isSlow || contention?.hasQueue || this.#conflictCount > MAX_UNQUEUED_CONFLICT_COUNT)) return false;
    if (!lease?.length) return false;
    // After a failure, the attempt runs without a lease.
    if (await this.#takeLease(lease, deadline).catch(() => false)) return true;
    await this.endAttempt();
    return false;
  }

  async #takeLease(lease: Uint8Array, deadline: number): Promise<boolean> {
    // A conflict under an earlier lease shows that its term was too short for the renewals.
    const holdMs = Math.min(Math.max(2 * this.#functionDurationMs, 2 * this.#lease.holdMs, MIN_LEASE_TERM_MS), MAX_LEASE_TERM_MS);
    this.#lease = create(TakeTurnRequestSchema, { name: this.#conflictFolder, lease, holdMs, turnId: randomInt(1, 2 ** 32) });
    this.#listedFolder = undefined;
    while (performance.now() < deadline) {
      const response = await this.router.sendRequest(StoreService.method.takeTurn, this.#lease, { serverWaitMs: BigInt(MAX_TURN_WAIT_MS) });
      this.#ticket = response.ticket;
      if (!response.isPending) {
        this.#startRenewals();
        return true;
      }
    }
    return false;
  }

  #startRenewals(): void {
    // With `lease`, a renewal also registers the ticket at a new leader.
    const request = { renewedTicket: this.#ticket, lease: this.#lease.lease, holdMs: this.#lease.holdMs };
    const endTimeMs = getTimeMs() + Math.max(RENEWAL_FACTOR * this.#attemptDurationMs, MIN_LEASE_TERM_MS);
    this.#renewal = new Renewal(async () => {
      await this.router.sendRequest(StoreService.method.takeTurn, request).catch(() => undefined);
      return getTimeMs() < endTimeMs ? RENEWAL_INTERVAL_MS : Infinity;
    }, RENEWAL_INTERVAL_MS);
  }
}
