import { X509Certificate } from "node:crypto";
import http from "node:http";
import https from "node:https";

import { create, type DescMessage, type DescMethodUnary, fromBinary, type MessageInitShape, type MessageShape, toBinary } from "@bufbuild/protobuf";

import { hasCode, NoReplyError, NotSentError, QuireError } from "./errors.js";

/** Every node certificate has this name, so a node is reachable at any address. */
const NODE_SERVER_NAME = "node.quire.internal";
const CONTENT_TYPE = "application/proto";
const WRITE_CHUNK_BYTES = 64 << 10;
/**
 * A node counts the arrival of a request toward its deadline. Beyond the first PROMPT_BYTES, the deadline
 * therefore allows for the slowest link that a node accepts.
 */
const PROMPT_BYTES = 16 << 10;
const MIN_BYTES_PER_SECOND = 1 << 10;
/** The header has at most 10 digits. */
const MAX_DEADLINE_MS = 10 ** 10 - 1;
const MIN_POOL_LIFETIME_MS = 1_000;

/** The connections to one address. A failure retires it, since a load balancer may give new connections another node. */
interface Pool {
  agent: http.Agent;
  creationTime: number;
  requestCount: number;
}

interface AttemptOptions {
  /** The attempt fails after this time without a sent or received byte. */
  timeoutMs: number;
  clusterId: string;
  lineage: string;
  signal?: AbortSignal;
}

/** Connection pools with credentials, for single unary calls of the Connect protocol. */
export class Transport {
  readonly #poolsByAddress = new Map<string, Pool>();
  readonly #retiredPools = new Set<Pool>();
  readonly #token: string;
  #isClosed = false;

  constructor(token: string, private readonly caCertificate: string | undefined, private readonly getTraceparent?: () => string | undefined) {
    this.#token = token.trim();
    if (!/^[!-~]*$/.test(this.#token)) throw new QuireError("invalid_argument", "token has a character outside printable ASCII");
    try {
      if (caCertificate !== undefined) new X509Certificate(caCertificate);
    } catch (cause) {
      throw new QuireError("invalid_argument", "caCertificate is not PEM text", { cause });
    }
  }

  get isClosed(): boolean {
    return this.#isClosed;
  }

  close(): void {
    this.#isClosed = true;
    for (const pool of [...this.#poolsByAddress.values(), ...this.#retiredPools]) pool.agent.destroy();
  }

  async sendRequest<Input extends DescMessage, Output extends DescMessage>(
    address: string,
    method: DescMethodUnary<Input, Output>,
    request: MessageInitShape<Input>,
    { timeoutMs, clusterId, lineage, signal }: AttemptOptions,
  ): Promise<MessageShape<Output>> {
    if (this.#isClosed) throw new QuireError("invalid_argument", "the client is closed");
    const body = encodeRequest(method.input, request);
    const transferMs = (1000 * Math.max(body.length - PROMPT_BYTES, 0)) / MIN_BYTES_PER_SECOND;
    const [startTime, deadlineMs] = [performance.now(), Math.min(Math.ceil(timeoutMs + transferMs), MAX_DEADLINE_MS)];
    // The node's interim responses restart the timeout while the request is in the buffers of a slow link.
    // An HTTP proxy drops Connection, and so gets none.
    const headers: http.OutgoingHttpHeaders = {
      "Content-Type": CONTENT_TYPE,
      "Content-Length": body.length,
      "Connect-Protocol-Version": "1",
      "Connect-Timeout-Ms": deadlineMs,
      "Quire-Report-Progress": "1",
      Connection: "keep-alive, Quire-Report-Progress",
    };
    if (this.#token) headers.Authorization = `Bearer ${this.#token}`;
    if (clusterId) headers["Quire-Cluster-Id"] = clusterId;
    if (lineage) headers["Quire-Lineage"] = lineage;
    const traceparent = this.#findTraceparent();
    if (traceparent) headers.traceparent = traceparent;
    const url = `${this.caCertificate === undefined ? "http" : "https"}://${address}/${method.parent.typeName}/${method.name}`;
    const pool = this.#borrowPool(address);
    let failure: QuireError | undefined;
    try {
      signal?.throwIfAborted();
      return fromBinary(method.output, await postBody(url, { method: "POST", agent: pool.agent, headers, signal }, body, timeoutMs));
    } catch (cause) {
      signal?.throwIfAborted();
      // An error after the deadline says nothing about the request.
      const isLate = cause instanceof QuireError && performance.now() - startTime >= deadlineMs;
      throw (failure = convertError(address, isLate ? new Error("the request timed out") : cause));
    } finally {
      this.#returnPool(address, pool, hasCode(failure, "unavailable"));
    }
  }

  /** Ignores an exception or a malformed value, which could otherwise interrupt the resends of a commit. */
  #findTraceparent(): string | undefined {
    try {
      return /^[0-9a-f-]{55}$/.exec(this.getTraceparent?.() ?? "")?.[0];
    } catch {
      return undefined;
    }
  }

  #borrowPool(address: string): Pool {
    const pool = this.#poolsByAddress.get(address) ?? { agent: createAgent(this.caCertificate), creationTime: performance.now(), requestCount: 0 };
    this.#poolsByAddress.set(address, pool);
    pool.requestCount++;
    return pool;
  }

  #returnPool(address: string, pool: Pool, hasFailed: boolean): void {
    if (hasFailed && performance.now() - pool.creationTime >= MIN_POOL_LIFETIME_MS && this.#poolsByAddress.get(address) === pool) {
      this.#poolsByAddress.delete(address);
      this.#retiredPools.add(pool);
    }
    if (--pool.requestCount === 0 && this.#retiredPools.delete(pool)) pool.agent.destroy();
  }
}

function createAgent(ca: string | undefined): http.Agent {
  if (ca === undefined) return new http.Agent({ keepAlive: true });
  return new https.Agent({ keepAlive: true, ca, servername: NODE_SERVER_NAME, minVersion: "TLSv1.3" });
}

function encodeRequest<Input extends DescMessage>(schema: Input, request: MessageInitShape<Input>): Uint8Array {
  try {
    return toBinary(schema, create(schema, request));
  } catch (cause) {
    throw new QuireError("invalid_argument", `cannot encode the ${schema.name}: ${String(cause)}`, { cause });
  }
}

/** Returns the encoded message of a success. The timeout of a socket is not used, since Node.js doubles it while a write is pending. */
function postBody(url: string, options: http.RequestOptions, body: Uint8Array, timeoutMs: number): Promise<Uint8Array> {
  return new Promise((resolve, reject) => {
    const request = (url.startsWith("https:") ? https : http).request(url, options);
    const timer = setTimeout(() => request.destroy(new Error("the request timed out")), timeoutMs);
    const restartTimer = () => void timer.refresh();
    const writeChunk = (offset: number) => {
      const endOffset = offset + WRITE_CHUNK_BYTES;
      if (endOffset >= body.length) request.end(body.subarray(offset), restartTimer);
      else {
        request.write(body.subarray(offset, endOffset), (error) => {
          if (error) return;
          restartTimer();
          writeChunk(endOffset);
        });
      }
    };
    request.on("error", reject).on("information", restartTimer);
    request.on("response", (response) => void readResponse(response, restartTimer).then(resolve, reject));
    request.on("close", () => {
      clearTimeout(timer);
    });
    writeChunk(0);
  });
}

async function readResponse(response: http.IncomingMessage, reportProgress: () => void): Promise<Uint8Array> {
  const chunks: Buffer[] = [];
  reportProgress();
  for await (const chunk of response) {
    chunks.push(chunk as Buffer);
    reportProgress();
  }
  const [content, code] = [Buffer.concat(chunks), response.headers["quire-error-code"]];
  if (typeof code === "string") throw new QuireError(code, (JSON.parse(content.toString()) as { message?: string }).message ?? "");
  if (response.statusCode !== 200 || response.headers["content-type"] !== CONTENT_TYPE) throw new Error(`HTTP ${response.statusCode} is no response of a node`);
  return new Uint8Array(content);
}

function convertError(address: string, cause: unknown): QuireError {
  if (cause instanceof QuireError) return cause;
  // A name with several addresses has an error for each.
  const errors = (cause instanceof AggregateError ? cause.errors : [cause]) as NodeJS.ErrnoException[];
  const isUnsent = errors.every(({ syscall }) => syscall === "connect" || syscall === "getaddrinfo");
  return new (isUnsent ? NotSentError : NoReplyError)("unavailable", `${address}: ${errors.map(({ message }) => message).join("; ")}`, { cause });
}
