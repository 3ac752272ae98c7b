import { create, type MessageInitShape } from "@bufbuild/protobuf";

import { QuireError, validateKey } from "./errors.js";
import { type CommitRequest, CommitRequestSchema, type ReadRequest, type ReadResponse, type WriteSchema } from "./quire/v1/quire_pb.js";
import type { Router } from "./router.js";
import { type ReadKind, Snapshot } from "./snapshot.js";
import type { Turns } from "./turns.js";
import type { Upload } from "./upload.js";

type Operation = MessageInitShape<typeof WriteSchema>["operation"];

export interface PutOptions {
  /** Detected if absent. */
  contentType?: string;
  metadata?: Record<string, string>;
}

export interface TransferOptions {
  /** The keys are prefixes that end with "/". */
  recursive?: boolean;
  /** Otherwise an occupied destination fails the commit with already_exists. */
  overwrite?: boolean;
}

/** Reads one snapshot and buffers writes, which apply in order. A read of a written key is invalid_argument. */
export class Transaction extends Snapshot {
  readonly #reads = new Map<string, { target: { case: ReadKind; value: string } }>();
  readonly #writes: { operation: Operation }[] = [];
  readonly #writtenKeys = new Set<string>();
  readonly #writtenPrefixes = new Set<string>();
  #isFinished = false;
  /** The read that selects the snapshot, unless it has failed. */
  #firstRead: Promise<ReadResponse> | undefined;

  /** @internal The attempts share uploadedKeys, the keys at which one has put an Upload that is not empty. */
  constructor(router: Router, private readonly turns: Turns, private readonly uploadedKeys: Set<string>) {
    super(router);
  }

  /** Writes a copy of body, which has any size. A string is encoded as UTF-8. */
  putObject(key: string, body: Uint8Array | string | Upload, { contentType, metadata }: PutOptions = {}): void {
    const content = convertBody(body);
    if (content.uploadHandle && (body as Upload).size > 0n) this.uploadedKeys.add(key);
    else if (content.uploadHandle && this.uploadedKeys.has(key)) {
      // The function has uploaded from a stream that its earlier run exhausted.
      throw new QuireError("invalid_argument", `the Upload for key ${JSON.stringify(key)} is empty, unlike an earlier one; upload before runTransaction, or put ""`);
    }
    this.#addWrite({ case: "put", value: { key, contentType, metadata: { ...metadata }, ...content } }, [key]);
  }

  /** Deletes key, which may be absent. */
  deleteObject(key: string, { recursive }: Pick<TransferOptions, "recursive"> = {}): void {
    this.#addWrite({ case: "delete", value: { key, recursive } }, [key], recursive);
  }

  /** Moves an object. An absent one fails the commit with not_found. */
  moveObject(from: string, to: string, { recursive, overwrite }: TransferOptions = {}): void {
    this.#addWrite({ case: "move", value: { from, to, recursive, overwrite } }, [from, to], recursive);
  }

  /** Copies an object without transferring its body. An absent one fails the commit with not_found. */
  copyObject(from: string, to: string, { recursive, overwrite }: TransferOptions = {}): void {
    validateKey(from);
    this.#addWrite({ case: "copy", value: { from, to, recursive, overwrite } }, [to], recursive);
  }

  /** @internal Resolves once no read of this attempt can obtain a turn. */
  async waitForFirstRead(): Promise<void> {
    while (this.#firstRead && !(await this.#firstRead.catch(() => undefined)));
  }

  /** @internal */
  finishRequest(): CommitRequest {
    this.#isFinished = true;
    return create(CommitRequestSchema, { snapshot: this.version, reads: [...this.#reads.values()], writes: this.#writes });
  }

  protected override recordRead(kind: ReadKind, target: string): void {
    this.#checkActive();
    super.recordRead(kind, target);
    const isWritten =
      this.#writtenKeys.has(target) ||
      [...this.#writtenPrefixes].some((prefix) => target.startsWith(prefix)) ||
      (kind !== "key" && [...this.#writtenKeys, ...this.#writtenPrefixes].some((key) => key.startsWith(target)));
    if (isWritten) throw new QuireError("invalid_argument", `${JSON.stringify(target)} overlaps a write of this transaction; read it first`);
    this.#reads.set(`${kind} ${target}`, { target: { case: kind, value: target } });
  }

  /** @internal Concurrent reads wait for the first, since a snapshot from before its turn would be stale. */
  protected override async fetchResponse(request: ReadRequest): Promise<ReadResponse> {
    while (!request.snapshot && this.#firstRead) {
      const first = await this.#firstRead.catch(() => undefined);
      if (first) [request.snapshot, request.historySnapshot, request.readTicket] = [first.snapshot, first.snapshot, first.readTicket];
    }
    if (request.snapshot) return super.fetchResponse(request);
    return (this.#firstRead = this.turns.sendFirstRead(request).catch((error: unknown) => {
      this.#firstRead = undefined;
      throw error;
    }));
  }

  #addWrite(operation: Operation, keys: string[], recursive = false): void {
    this.#checkActive();
    keys.forEach(validateKey);
    this.#writes.push({ operation });
    for (const key of keys) (recursive ? this.#writtenPrefixes : this.#writtenKeys).add(key);
  }

  #checkActive(): void {
    if (this.#isFinished) throw new QuireError("invalid_argument", "the transaction was used after its function had returned");
  }
}

function convertBody(body: Uint8Array | string | Upload): { body?: Uint8Array; uploadHandle?: Uint8Array } {
  if (typeof body === "string" || body instanceof Uint8Array) return { body: Buffer.from(body) };
  // Without this check, an ArrayBuffer or a stream from JavaScript would be stored as an empty body.
  if (!(body.handle instanceof Uint8Array)) throw new QuireError("invalid_argument", "body is not a Uint8Array, a string or an Upload");
  return { uploadHandle: body.handle };
}
