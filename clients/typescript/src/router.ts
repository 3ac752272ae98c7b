import { setTimeout as sleep } from "node:timers/promises";

import { type DescMessage, type DescMethodUnary, isMessage, type MessageInitShape, type MessageShape } from "@bufbuild/protobuf";

import { hasCode, NoReplyError, QuireError } from "./errors.js";
import { ClusterService, type Endpoint, type GetEndpointsResponse, type ReadRequest, ReadResponseSchema } from "./quire/v1/quire_pb.js";
import { Transport } from "./transport.js";

const FIRST_ATTEMPT_TIMEOUT_MS = 3_000;
const MIN_ATTEMPT_TIMEOUT_MS = 100;
const TIMER_TOLERANCE_MS = 50;
/** The transfer time of later attempts counts toward the timeout, so that a call ends on a link that always breaks. */
const MAX_CREDITED_ATTEMPT_COUNT = 3;
const SEED_TIMEOUT_MS = 1_000;
/** A join, a drain and a removal can replace every known node within seconds. */
const DISCOVERY_INTERVAL_MS = 1_000;
/** Replaces DISCOVERY_INTERVAL_MS without useDiscovery. */
const VERIFICATION_INTERVAL_MS = 30_000;
export const TRANSIENT_CODES = ["unavailable", "overloaded"];

export interface ClientOptions {
  /** The HOST:PORT addresses of one or more nodes. */
  endpoints: readonly string[];
  token?: string;
  /** PEM text. It enables TLS. */
  caCertificate?: string;
  /** Limits the resends of each request. The default is 30,000. */
  timeoutMs?: number;
  /** If false, failover is restricted to endpoints. */
  useDiscovery?: boolean;
  /** Returns the W3C traceparent of the current span. It is called before each request. */
  getTraceparent?: () => string | undefined;
}

/** Records whether a failed attempt to log a decision may have taken effect. */
export class DecisionState {
  hasUnknownEffect = false;
}

export function waitForRetry(attemptCount: number): Promise<void> {
  return sleep(Math.random() * 2 * 2 ** Math.min(attemptCount, 8));
}

/** Sorts by an integer rank, and items of equal rank randomly. */
function sortByRank<Item>(items: readonly Item[], getRank: (item: Item) => number): Item[] {
  return items.map((item) => ({ item, rank: getRank(item) + Math.random() })).sort((a, b) => a.rank - b.rank).map(({ item }) => item);
}

function getNodeRank(node: Endpoint): number {
  return 4 * Number(node.isDown) + 2 * Number(node.isSlow) + Number(!node.isCommitGateway);
}

/**
 * Refuses the response to a read whose historySnapshot the node has ignored. Release 0.5.0 knows all other fields.
 * A ReadBody needs no check, since its data must have the SHA-256 that such a read has returned.
 */
function checkConfirmation(address: string, request: object, response: unknown): void {
  const { historySnapshot = 0n, snapshot = 0n } = request as Partial<ReadRequest>;
  if (isMessage(response, ReadResponseSchema) && historySnapshot > snapshot && !response.historySnapshot) {
    throw new QuireError("unavailable", `${address} runs release 0.5.0, which ignores the field history_snapshot; upgrade the cluster`);
  }
}

/** Sends all calls to one node until it fails. */
export class Router {
  readonly #transport: Transport;
  readonly #timeoutMs: number;
  readonly #useDiscovery: boolean;
  readonly #seeds: string[];
  readonly #discoveryDeadlines = new Map<string, number>();
  #addresses: string[];
  #address: string;
  #clusterId = "";
  #lineage = "";

  constructor({ endpoints, token = "", caCertificate, timeoutMs = 30_000, useDiscovery = true, getTraceparent }: ClientOptions) {
    if (endpoints.length === 0 || !endpoints.every((seed) => /^([\w.-]+|\[[\w:.]+\]):\d{1,5}$/.test(seed))) {
      throw new QuireError("invalid_argument", `endpoints is ${JSON.stringify(endpoints)}; expected a list of HOST:PORT addresses`);
    }
    if (!(timeoutMs > 0)) throw new QuireError("invalid_argument", `timeoutMs is ${timeoutMs}; expected a positive number`);
    this.#transport = new Transport(token, caCertificate, getTraceparent);
    this.#timeoutMs = timeoutMs;
    this.#useDiscovery = useDiscovery;
    this.#seeds = this.#addresses = sortByRank([...new Set(endpoints)], () => 0);
    this.#address = this.#getNextAddress("");
  }

  async connect(): Promise<void> {
    const results = await Promise.allSettled(this.#seeds.map((seed) => this.#fetchEndpoints(seed, SEED_TIMEOUT_MS)));
    const clusterIds = [...new Set(results.flatMap((result) => (result.status === "fulfilled" ? result.value.clusterId : [])))];
    if (clusterIds.length > 1) throw new QuireError("invalid_argument", `endpoints belong to different clusters: ${clusterIds.join(", ")}`);
    this.#clusterId = clusterIds[0] ?? "";
    // A seed that has refused the token may be in another cluster.
    this.#address = this.#seeds[results.findIndex((result) => result.status === "fulfilled")] ?? this.#address;
    await this.sendRequest(ClusterService.method.getEndpoints, {});
  }

  close(): void {
    this.#transport.close();
  }

  /** Resends an idempotent request until a node gives a final response or the timeout passes. */
  async sendRequest<Input extends DescMessage, Output extends DescMessage>(
    method: DescMethodUnary<Input, Output>,
    request: MessageInitShape<Input>,
    { serverWaitMs = 0n, decision, signal }: { serverWaitMs?: bigint; decision?: DecisionState; signal?: AbortSignal } = {},
  ): Promise<MessageShape<Output>> {
    let deadline = performance.now() + this.#timeoutMs + Number(serverWaitMs);
    // A silent node fails the discovery, so it does not lengthen the wait for the next one.
    let [discoveryTimeoutMs, requestTimeoutMs] = [FIRST_ATTEMPT_TIMEOUT_MS, FIRST_ATTEMPT_TIMEOUT_MS];
    const silentAddresses = new Set<string>();
    for (let address = this.#address, attemptCount = 1; ; attemptCount++) {
      let [startTime, isSent] = [performance.now(), false];
      const remainingMs = Math.min(Math.max(deadline - startTime, MIN_ATTEMPT_TIMEOUT_MS), this.#timeoutMs);
      let timeoutMs = Math.min(discoveryTimeoutMs, remainingMs);
      try {
        await this.#discoverNodes(address, timeoutMs, signal);
        [startTime, isSent, timeoutMs] = [performance.now(), true, Math.min(requestTimeoutMs, remainingMs) + Number(serverWaitMs)];
        this.#address = address;
        const response = await this.#transport.sendRequest(address, method, request, { timeoutMs, clusterId: this.#clusterId, lineage: this.#lineage, signal });
        checkConfirmation(address, request, response);
        return response;
      } catch (error) {
        if (!(error instanceof QuireError)) throw error;
        const isUnknown = hasCode(error, "outcome_unknown", "internal") || error instanceof NoReplyError;
        if (decision && isSent && isUnknown) decision.hasUnknownEffect = true;
        else if (!hasCode(error, ...TRANSIENT_CODES)) throw error;
        const transferMs = performance.now() - startTime - timeoutMs;
        // A timer may fire a little early.
        if (transferMs > -TIMER_TOLERANCE_MS) {
          if (isSent) requestTimeoutMs *= 2;
          if (silentAddresses.has(address)) {
            discoveryTimeoutMs *= 2;
            silentAddresses.clear();
          }
          // An attempt outlasts its timeout only while its bytes flow.
          if (attemptCount <= MAX_CREDITED_ATTEMPT_COUNT) deadline += transferMs;
          silentAddresses.add(address);
        }
        this.#discoveryDeadlines.delete(address);
        this.#address = address = this.#getNextAddress(address);
        await waitForRetry(attemptCount);
        if (performance.now() >= deadline) {
          const code = error.code === "overloaded" ? "overloaded" : "unavailable";
          throw new QuireError(code, `no response within ${this.#timeoutMs} ms: ${error.message}`, { cause: error });
        }
      }
    }
  }

  #getNextAddress(address: string): string {
    return this.#addresses[(this.#addresses.indexOf(address) + 1) % this.#addresses.length] ?? address;
  }

  #fetchEndpoints(address: string, timeoutMs: number, signal?: AbortSignal): Promise<GetEndpointsResponse> {
    const lineage = this.#lineage;
    return this.#transport.sendRequest(address, ClusterService.method.getEndpoints, { lineage }, { timeoutMs, clusterId: this.#clusterId, lineage, signal });
  }

  /** Verifies the cluster of a node without a recent success, and updates the lineage and the addresses. */
  async #discoverNodes(address: string, timeoutMs: number, signal?: AbortSignal): Promise<void> {
    if (performance.now() < (this.#discoveryDeadlines.get(address) ?? 0)) return;
    const { clusterId, lineage, endpoints } = await this.#fetchEndpoints(address, timeoutMs, signal);
    if (!lineage) {
      throw new QuireError("unavailable", `${address} runs release 0.4.0 or earlier, which ignores fields of this client's requests; upgrade the cluster`);
    }
    this.#clusterId ||= clusterId;
    if (clusterId !== this.#clusterId) throw new QuireError("unavailable", `${address} is in cluster ${clusterId}, not ${this.#clusterId}`);
    this.#lineage = lineage;
    if (this.#useDiscovery) {
      const downAddresses = new Set(endpoints.filter((node) => node.isDown).map((node) => node.address));
      const addresses = new Set([...this.#seeds, ...sortByRank(endpoints, getNodeRank).map((node) => node.address)]);
      this.#addresses = [...addresses].sort((a, b) => Number(downAddresses.has(a)) - Number(downAddresses.has(b)));
    }
    this.#discoveryDeadlines.set(address, performance.now() + (this.#useDiscovery ? DISCOVERY_INTERVAL_MS : VERIFICATION_INTERVAL_MS));
  }
}
