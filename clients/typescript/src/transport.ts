import { X509Certificate } from "node:crypto";
import http from "node:http";
import https from "node:https";

import type { DescMessage, DescMethodUnary, MessageInitShape, MessageShape } from "@bufbuild/protobuf";
import { ConnectError } from "@connectrpc/connect";
import { createConnectTransport } from "@connectrpc/connect-node";

import { NoReplyError, QuireError } from "./errors.js";

/** Every node certificate has this name, so a node is reachable at any address. */
const NODE_SERVER_NAME = "node.quire.internal";

/** A connection pool with credentials, for single unary calls. */
export class Transport {
  readonly #agent: http.Agent;
  readonly #token: string;
  #isClosed = false;

  constructor(token: string, caCertificate: string | undefined) {
    this.#token = token.trim();
    if (!/^[!-~]*$/.test(this.#token)) throw new QuireError("invalid_argument", "token has a character outside printable ASCII");
    this.#agent = caCertificate === undefined ? new http.Agent({ keepAlive: true }) : createTlsAgent(caCertificate);
  }

  close(): void {
    this.#isClosed = true;
    this.#agent.destroy();
  }

  async sendRequest<Input extends DescMessage, Output extends DescMessage>(
    address: string,
    method: DescMethodUnary<Input, Output>,
    request: MessageInitShape<Input>,
    { timeoutMs, clusterId, lineage, signal }: { timeoutMs: number; clusterId: string; lineage: string; signal?: AbortSignal },
  ): Promise<MessageShape<Output>> {
    if (this.#isClosed) throw new QuireError("invalid_argument", "the client is closed");
    const headers = new Headers();
    if (this.#token) headers.set("Authorization", `Bearer ${this.#token}`);
    if (clusterId) headers.set("Quire-Cluster-Id", clusterId);
    if (lineage) headers.set("Quire-Lineage", lineage);
    const baseUrl = `${this.#agent instanceof https.Agent ? "https" : "http"}://${address}`;
    const transport = createConnectTransport({ baseUrl, httpVersion: "1.1", acceptCompression: [], nodeOptions: { agent: this.#agent } });
    // Connect would send its own timeout to the node, whose error at that deadline would prevent a failover.
    const attempt = new AbortController();
    const abortAttempt = () => {
      attempt.abort(new Error("the request timed out"));
    };
    const timer = setTimeout(abortAttempt, timeoutMs);
    signal?.addEventListener("abort", abortAttempt);
    try {
      signal?.throwIfAborted();
      return (await transport.unary(method, attempt.signal, undefined, headers, request)).message;
    } catch (cause) {
      signal?.throwIfAborted();
      throw convertError(address, ConnectError.from(cause));
    } finally {
      clearTimeout(timer);
      signal?.removeEventListener("abort", abortAttempt);
    }
  }
}

function createTlsAgent(ca: string): https.Agent {
  try {
    new X509Certificate(ca);
  } catch (cause) {
    throw new QuireError("invalid_argument", "caCertificate is not PEM text", { cause });
  }
  return new https.Agent({ keepAlive: true, ca, servername: NODE_SERVER_NAME, minVersion: "TLSv1.3" });
}

function convertError(address: string, cause: ConnectError): QuireError {
  const code = cause.metadata.get("Quire-Error-Code");
  if (code) return new QuireError(code, cause.rawMessage);
  const syscall = (cause.cause as NodeJS.ErrnoException | undefined)?.syscall;
  const isUnsent = syscall === "connect" || syscall === "getaddrinfo";
  return new (isUnsent ? QuireError : NoReplyError)("unavailable", `${address}: ${cause.rawMessage}`, { cause });
}
