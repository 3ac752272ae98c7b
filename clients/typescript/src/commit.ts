import { hasCode, QuireError } from "./errors.js";
import { type CommitRequest, type CommitResponse, type Outcome, StoreService } from "./quire/v1/quire_pb.js";
import { DecisionState, type Router, TRANSIENT_CODES } from "./router.js";
import { MAX_LEASE_TERM_MS } from "./turns.js";

/** Bounds the resolutions that one transaction starts at once. */
const MAX_CONCURRENT_RESOLUTION_COUNT = 16;

export type Decision = Partial<CommitResponse> & { outcome: Outcome };

interface UnresolvedCommit {
  id: string;
  snapshot: bigint;
  written: WrittenKeys;
  /** Set while a resolution is in flight, which all callers share. */
  resolution?: Promise<void>;
}

/** The keys that a request writes, which include the prefixes of its recursive writes. */
class WrittenKeys {
  readonly #keys = new Set<string>();
  readonly #prefixes: string[] = [];

  constructor(request: CommitRequest) {
    for (const { operation } of request.writes) {
      if (!operation.case) continue;
      const keys = operation.case === "move" ? [operation.value.from, operation.value.to] : ["to" in operation.value ? operation.value.to : operation.value.key];
      for (const key of keys) this.#keys.add(key);
      if ("recursive" in operation.value && operation.value.recursive) this.#prefixes.push(...keys);
    }
  }

  overlapsKeys(other: WrittenKeys): boolean {
    return this.#coversKey(other) || other.#coversKey(this);
  }

  #coversKey(other: WrittenKeys): boolean {
    for (const key of other.#keys) if (this.#keys.has(key) || this.#prefixes.some((prefix) => key.startsWith(prefix))) return true;
    return false;
  }
}

/** Sends the commit requests of one client, and remembers those that may still be in flight. */
export class Committer {
  readonly #unresolvedCommits = new Set<UnresolvedCommit>();

  constructor(private readonly router: Router) {}

  async getOutcome(id: string): Promise<Outcome | undefined> {
    try {
      return (await this.router.sendRequest(StoreService.method.getOutcome, { id })).outcome;
    } catch (error) {
      if (!hasCode(error, "outcome_unknown")) throw error;
      return undefined;
    }
  }

  async resolveOutcome(id: string, snapshot: bigint): Promise<Outcome> {
    const { outcome } = await this.router.sendRequest(StoreService.method.resolveOutcome, { id, snapshot }, { decision: new DecisionState() });
    if (!outcome) throw new QuireError("internal", `the response has no outcome of transaction ${id}`);
    return outcome;
  }

  /** Decides the abandoned requests that could undo a write of request, or else any one, so that none remains. */
  async resolveEarlierCommits(request: CommitRequest): Promise<void> {
    if (this.#unresolvedCommits.size === 0) return;
    const [written, commits] = [new WrittenKeys(request), [...this.#unresolvedCommits]];
    const overlapping = commits.filter((commit) => written.overlapsKeys(commit.written));
    const selected = overlapping.length > 0 ? overlapping : commits.filter((commit) => !commit.resolution).slice(0, 1);
    for (let offset = 0; offset < selected.length; offset += MAX_CONCURRENT_RESOLUTION_COUNT) {
      const group = selected.slice(offset, offset + MAX_CONCURRENT_RESOLUTION_COUNT).filter((commit) => this.#unresolvedCommits.has(commit));
      await Promise.all(group.map((commit) => (commit.resolution ??= this.#resolveEarlierCommit(commit))));
    }
  }

  async #resolveEarlierCommit(commit: UnresolvedCommit): Promise<void> {
    try {
      await this.resolveOutcome(commit.id, commit.snapshot);
    } catch (error) {
      commit.resolution = undefined;
      // After these errors, the request cannot commit either.
      if (!hasCode(error, "outcome_expired", "snapshot_too_old", "invalid_argument")) throw error;
    }
    this.#unresolvedCommits.delete(commit);
  }

  /** Errors other than outcome_unknown and outcome_expired had no effect. */
  async obtainDecision(request: CommitRequest): Promise<Decision> {
    const state = new DecisionState();
    try {
      return await this.#sendOrResolve(request, state);
    } catch (error) {
      if (!(error instanceof QuireError)) throw error;
      [error.transactionId, error.snapshot] = [request.id, request.snapshot];
      if (error.code === "outcome_expired") {
        // No other caller has sent a generated id, so only its snapshot has expired.
        if (!state.hasUnknownEffect && request.id.startsWith("v")) error.code = "snapshot_too_old";
      } else if (state.hasUnknownEffect) {
        error.code = "outcome_unknown";
        error.message = `transaction ${request.id} may have committed; resolve it: ${error.message}`;
        this.#unresolvedCommits.add({ id: request.id, snapshot: request.snapshot, written: new WrittenKeys(request) });
      }
      throw error;
    }
  }

  async #sendOrResolve(request: CommitRequest, state: DecisionState): Promise<Decision> {
    try {
      return await this.#sendGuardedRequest(request, state);
    } catch (refusal) {
      if (!(refusal instanceof QuireError) || !state.hasUnknownEffect || hasCode(refusal, ...TRANSIENT_CODES, "outcome_expired")) throw refusal;
      // The refusal does not apply to the earlier copy of the request, which may still commit.
      const outcome = await this.resolveOutcome(request.id, request.snapshot);
      if (outcome.reason !== "resolved") return { outcome };
      [state.hasUnknownEffect, refusal.outcome] = [false, outcome];
      throw refusal;
    }
  }

  /**
   * Only a running call advances guardVersion, so a delayed request replaces no later write.
   * The loop ends at the latest when the snapshot leaves the conflict window.
   */
  async #sendGuardedRequest(request: CommitRequest, state: DecisionState): Promise<Decision> {
    request.guardVersion = request.snapshot;
    for (const deadline = performance.now() + this.router.timeoutMs; ; ) {
      const response = await this.router.sendRequest(StoreService.method.commit, request, { decision: state });
      if (response.outcome) return { ...response, outcome: response.outcome };
      if (response.turnPending && performance.now() >= deadline) {
        throw new QuireError("overloaded", `no turn within ${this.router.timeoutMs} ms: other transactions have leases on the written keys`);
      }
      // The node reserves the keys for this long, which must cover the resend.
      if (response.hasNewerWrite) request.turnHoldMs = Math.min(2 * request.turnHoldMs, MAX_LEASE_TERM_MS);
      if (response.guardVersion > request.guardVersion) request.guardVersion = response.guardVersion;
      [request.guardGroup, request.turnTicket] = [response.guardGroup, response.turnTicket];
    }
  }
}
