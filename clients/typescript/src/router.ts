import { setTimeout as sleep } from "node:timers/promises";

import { type DescMessage, type DescMethodUnary, isMessage, type MessageInitShape, type MessageShape } from "@bufbuild/protobuf";

import { RetryBudget } from "./budget.js";
import { hasCode, NoReplyError, NotSentError, QuireError } from "./errors.js";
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
/** Replaces DISCOVERY_INTERVAL_MS for first attempts without useDiscovery. */
const VERIFICATION_INTERVAL_MS = 30_000;
/** The period of discoveries in an idle client, all of whose nodes may be replaced. */
const REFRESH_INTERVAL_MS = 30_000;
/** While commit gateways refuse, a client tries one other node in this time, in case they are isolated. */
const OTHER_NODE_INTERVAL_MS = 1_000;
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

interface RequestOptions {
  serverWaitMs?: bigint;
  decision?: DecisionState;
  signal?: AbortSignal;
  /** The first attempt follows payForRetry. */
  isPaid?: boolean;
}

/** The failed attempts of one request. */
class FailureHistory {
  /** The addresses whose last attempt got a reply, least recently tried first. */
  readonly refusingAddresses = new Set<string>();
  readonly unreachableAddresses = new Set<string>();

  recordFailure(address: string, isReply: boolean): void {
    this.refusingAddresses.delete(address);
    this.unreachableAddresses.delete(address);
    (isReply ? this.refusingAddresses : this.unreachableAddresses).add(address);
  }
}

/** Waits for a discovery that other requests may share. Each gets its own error, since callers change its code. */
function joinDiscovery(discovery: Promise<void>, address: string, timeoutMs: number | undefined, signal?: AbortSignal): Promise<void> {
  const { promise, resolve, reject } = createDeferred();
  const timer = timeoutMs === undefined ? undefined : setTimeout(reject, timeoutMs, new NoReplyError("unavailable", `${address}: the discovery timed out`));
  const rejectAbort = () => {
    reject(signal?.reason);
  };
  signal?.addEventListener("abort", rejectAbort);
  discovery.then(resolve, (error: unknown) => {
    reject(error instanceof QuireError ? new (error.constructor as typeof QuireError)(error.code, error.message, { cause: error.cause }) : error);
  });
  return promise.finally(() => {
    clearTimeout(timer);
    signal?.removeEventListener("abort", rejectAbort);
  });
}

/** Node.js 20 lacks Promise.withResolvers. */
function createDeferred(): { promise: Promise<void>; resolve: () => void; reject: (reason: unknown) => void } {
  let [resolve, reject]: [() => void, (reason: unknown) => void] = [() => undefined, () => undefined];
  const promise = new Promise<void>((...settlers) => ([resolve, reject] = settlers));
  return { promise, resolve, reject };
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
  readonly timeoutMs: number;
  readonly #useDiscovery: boolean;
  readonly #seeds: string[];
  readonly #discoveryTimes = new Map<string, number>();
  readonly #discoveries = new Map<string, Promise<void>>();
  readonly #budget = new RetryBudget();
  #otherNodeTime = -Infinity;
  #refreshTimer?: NodeJS.Timeout;
  #gateways: string[];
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
    this.timeoutMs = timeoutMs;
    this.#useDiscovery = useDiscovery;
    this.#seeds = this.#addresses = this.#gateways = sortByRank([...new Set(endpoints)], () => 0);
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
    if (this.#useDiscovery) this.#refreshTimer = setInterval(() => void this.#refreshNodes(), REFRESH_INTERVAL_MS).unref();
  }

  /** Makes one attempt at a discovery. After a failure, the next one goes to another node. */
  async #refreshNodes(): Promise<void> {
    const address = this.#address;
    try {
      await this.#verifyNode(address, FIRST_ATTEMPT_TIMEOUT_MS, false);
    } catch {
      if (this.#address === address) this.#address = this.#getNextAddress(address);
    }
  }

  close(): void {
    clearInterval(this.#refreshTimer);
    this.#transport.close();
  }

  /** Resends an idempotent request until a node gives a final response or the timeout passes. */
  async sendRequest<Input extends DescMessage, Output extends DescMessage>(
    method: DescMethodUnary<Input, Output>,
    request: MessageInitShape<Input>,
    { serverWaitMs = 0n, decision, signal, isPaid = false }: RequestOptions = {},
  ): Promise<MessageShape<Output>> {
    let deadline = performance.now() + this.timeoutMs + Number(serverWaitMs);
    // A silent node fails the discovery, so it does not lengthen the wait for the next one.
    let [discoveryTimeoutMs, requestTimeoutMs] = [FIRST_ATTEMPT_TIMEOUT_MS, FIRST_ATTEMPT_TIMEOUT_MS];
    const [silentAddresses, history] = [new Set<string>(), new FailureHistory()];
    for (let address = this.#address, attemptCount = 1; ; attemptCount++) {
      let [startTime, isSent] = [performance.now(), false];
      const remainingMs = Math.min(Math.max(deadline - startTime, MIN_ATTEMPT_TIMEOUT_MS), this.timeoutMs);
      let timeoutMs = Math.min(discoveryTimeoutMs, remainingMs);
      try {
        await this.#verifyNode(address, timeoutMs, attemptCount > 1, signal);
        [startTime, isSent, timeoutMs] = [performance.now(), true, Math.min(requestTimeoutMs, remainingMs) + Number(serverWaitMs)];
        const response = await this.#transport.sendRequest(address, method, request, { timeoutMs, clusterId: this.#clusterId, lineage: this.#lineage, signal });
        checkConfirmation(address, request, response);
        this.#budget.recordSuccess(isPaid);
        if (attemptCount > 1) this.#address = address;
        return response;
      } catch (error) {
        if (!(error instanceof QuireError)) throw error;
        const isUnknown = hasCode(error, "outcome_unknown", "internal") || error instanceof NoReplyError;
        if (decision && isSent && isUnknown) decision.hasUnknownEffect = true;
        else if (!hasCode(error, ...TRANSIENT_CODES)) throw error;
        const transferMs = performance.now() - startTime - timeoutMs;
        // A timer may fire a little early.
        const hasTimedOut = transferMs > -TIMER_TOLERANCE_MS;
        if (hasTimedOut) {
          if (isSent) requestTimeoutMs *= 2;
          if (silentAddresses.has(address)) {
            discoveryTimeoutMs *= 2;
            silentAddresses.clear();
          }
          // An attempt outlasts its timeout only while its bytes flow.
          if (attemptCount <= MAX_CREDITED_ATTEMPT_COUNT) deadline += transferMs;
          silentAddresses.add(address);
        }
        const [failedAddress, isReply] = [address, !(error instanceof NoReplyError || error instanceof NotSentError)];
        history.recordFailure(address, isReply);
        address = this.#chooseNextAddress(address, error, history);
        if (!isReply) {
          this.#discoveryTimes.delete(failedAddress);
          if (this.#address === failedAddress) this.#address = address;
        }
        // An unreachable node has done no work, unlike one that has replied or has let the request time out.
        isPaid = isReply || (isSent && isUnknown && hasTimedOut);
        await (isPaid ? this.payForRetry(attemptCount, deadline, signal) : waitForRetry(attemptCount));
        if (performance.now() >= deadline) {
          const code = error.code === "overloaded" ? "overloaded" : "unavailable";
          throw new QuireError(code, `no response within ${this.timeoutMs} ms: ${error.message}`, { cause: error });
        }
      }
    }
  }

  /** Makes one attempt at an advisory request, and ignores its result. */
  async sendOnce<Input extends DescMessage>(method: DescMethodUnary<Input>, request: MessageInitShape<Input>, timeoutMs: number): Promise<void> {
    await this.#transport.sendRequest(this.#address, method, request, { timeoutMs, clusterId: this.#clusterId, lineage: this.#lineage }).catch(() => undefined);
  }

  /** Backs off until the budget has paid for an attempt, deadline has passed, or the client is closed. */
  async payForRetry(attemptCount: number, deadline: number, signal?: AbortSignal): Promise<void> {
    do {
      await waitForRetry(attemptCount);
      signal?.throwIfAborted();
      attemptCount += 2;
    } while (performance.now() < deadline && !this.#transport.isClosed && !this.#budget.takeAttempt());
  }

  /** Keeps a refused request at the commit gateways: the fault is almost always the cluster's. */
  #chooseNextAddress(address: string, error: QuireError, { refusingAddresses, unreachableAddresses }: FailureHistory): string {
    const [gateways, isOverloaded] = [this.#gateways.filter((gateway) => !unreachableAddresses.has(gateway)), error.code === "overloaded"];
    if (refusingAddresses.size === 0 || (gateways.length === 0 && !isOverloaded)) return this.#getNextAddress(address);
    const isUntried = (candidate: string) => !refusingAddresses.has(candidate) && !unreachableAddresses.has(candidate);
    let untried = gateways.find(isUntried);
    if (!untried && !isOverloaded && performance.now() - this.#otherNodeTime >= OTHER_NODE_INTERVAL_MS) {
      untried = this.#addresses.find(isUntried);
      if (untried) this.#otherNodeTime = performance.now();
    }
    return untried ?? [...refusingAddresses].find((candidate) => gateways.includes(candidate)) ?? address;
  }

  #getNextAddress(address: string): string {
    return this.#addresses[(this.#addresses.indexOf(address) + 1) % this.#addresses.length] ?? address;
  }

  #fetchEndpoints(address: string, timeoutMs: number): Promise<GetEndpointsResponse> {
    const lineage = this.#lineage;
    return this.#transport.sendRequest(address, ClusterService.method.getEndpoints, { lineage }, { timeoutMs, clusterId: this.#clusterId, lineage });
  }

  /** Runs or joins a discovery at address, unless one has succeeded recently. */
  async #verifyNode(address: string, timeoutMs: number, isRetry: boolean, signal?: AbortSignal): Promise<void> {
    const intervalMs = this.#useDiscovery || isRetry ? DISCOVERY_INTERVAL_MS : VERIFICATION_INTERVAL_MS;
    if (performance.now() - (this.#discoveryTimes.get(address) ?? -Infinity) < intervalMs) return;
    signal?.throwIfAborted();
    const running = this.#discoveries.get(address);
    const discovery = running ?? this.#discoverNodes(address, timeoutMs).finally(() => this.#discoveries.delete(address));
    this.#discoveries.set(address, discovery);
    await joinDiscovery(discovery, address, running && timeoutMs, signal);
  }

  /** Verifies the cluster of a node, and updates the lineage and the addresses. */
  async #discoverNodes(address: string, timeoutMs: number): Promise<void> {
    const { clusterId, lineage, endpoints } = await this.#fetchEndpoints(address, timeoutMs);
    if (!lineage) {
      throw new QuireError("unavailable", `${address} runs release 0.4.0 or earlier, which ignores fields of this client's requests; upgrade the cluster`);
    }
    this.#clusterId ||= clusterId;
    if (clusterId !== this.#clusterId) throw new QuireError("unavailable", `${address} is in cluster ${clusterId}, not ${this.#clusterId}`);
    this.#lineage = lineage;
    if (this.#useDiscovery) {
      const downAddresses = new Set(endpoints.filter((node) => node.isDown).map((node) => node.address));
      const nodes = sortByRank(endpoints, getNodeRank);
      const gateways = nodes.filter((node) => node.isCommitGateway && !node.isDown).map((node) => node.address);
      this.#gateways = gateways.length > 0 ? gateways : this.#seeds;
      const addresses = new Set([...this.#seeds, ...nodes.map((node) => node.address)]);
      this.#addresses = [...addresses].sort((a, b) => Number(downAddresses.has(a)) - Number(downAddresses.has(b)));
    }
    this.#discoveryTimes.set(address, performance.now());
  }
}
