// Keeps a repeated upload from storing only the remainder of its source.
import { createHash } from "node:crypto";
import { stat } from "node:fs/promises";

import { HEADER } from "./checkpoint.js";
import { QuireError } from "./errors.js";

export type BodySource = AsyncIterable<Uint8Array> | Iterable<Uint8Array>;

/** How much of a repeated body is compared with that of the failed call. */
const MAX_HEAD_BYTES = 64 << 10;

/** What an upload has read of a source. */
interface EarlierRead {
  /** The source has ended, so its remainder is empty. */
  isExhausted: boolean;
  headBytes: number;
  headDigest: string;
}

const exhaustionBySource = new WeakMap<BodySource, boolean>();
const failedReadsByCheckpointPath = new Map<string, EarlierRead>();

/** The source of one upload. Only an array is known to yield its chunks again. */
export class SourceGuard {
  readonly #head = Buffer.allocUnsafe(MAX_HEAD_BYTES);
  #headBytes = 0;
  #hasEnded = false;
  /** The start that the source has yet to match, and the message for a source without a byte. */
  #expectedHead: EarlierRead | undefined;
  #emptySourceMessage = "";

  constructor(private readonly source: BodySource, private readonly checkpointPath: string | undefined) {
    if (typeof source !== "object") throw new QuireError("invalid_argument", `source is a ${typeof source}; expected an iterable of Uint8Array`);
    if (!exhaustionBySource.has(source)) return;
    this.#emptySourceMessage = "an earlier upload has read source; create the stream or iterator again";
    if (!exhaustionBySource.get(source)) throw new QuireError("invalid_argument", this.#emptySourceMessage);
  }

  /** Recognizes a new wrapper around the source of an earlier call with the same checkpoint. */
  async loadCheckpointHistory(): Promise<void> {
    if (this.checkpointPath === undefined || Array.isArray(this.source)) return;
    const [file, earlier] = [await stat(this.checkpointPath).catch(() => undefined), failedReadsByCheckpointPath.get(this.checkpointPath)];
    if (!file) failedReadsByCheckpointPath.delete(this.checkpointPath);
    else if (earlier && !earlier.isExhausted) this.#expectedHead = earlier;
    else if (earlier ?? file.size > HEADER.length) this.#emptySourceMessage = this.#describeMismatch();
  }

  async *readChunks(): AsyncGenerator<Uint8Array> {
    const isReplayable = Array.isArray(this.source);
    if (!isReplayable) exhaustionBySource.set(this.source, false);
    for await (const chunk of this.source) {
      // A stream with an encoding yields strings, which its type does not show.
      if (!(chunk instanceof Uint8Array)) throw new QuireError("invalid_argument", `source yields a ${typeof chunk}; expected a Uint8Array`);
      const head = chunk.subarray(0, MAX_HEAD_BYTES - this.#headBytes);
      this.#head.set(head, this.#headBytes);
      this.#headBytes += head.length;
      this.#verifyHead();
      yield chunk;
    }
    this.#hasEnded = true;
    if (!isReplayable && (this.#headBytes > 0 || this.#emptySourceMessage)) exhaustionBySource.set(this.source, true);
    else if (!this.#expectedHead) exhaustionBySource.delete(this.source);
    this.#verifyHead();
    if (this.#headBytes === 0 && this.#emptySourceMessage) throw new QuireError("invalid_argument", this.#emptySourceMessage);
  }

  endUpload(hasFailed: boolean): void {
    if (this.checkpointPath === undefined) return;
    if (!hasFailed) failedReadsByCheckpointPath.delete(this.checkpointPath);
    else if (this.#headBytes > 0 && !this.#expectedHead && !Array.isArray(this.source)) {
      failedReadsByCheckpointPath.set(this.checkpointPath, { isExhausted: this.#hasEnded, headBytes: this.#headBytes, headDigest: this.#hashHead(this.#headBytes) });
    }
  }

  #hashHead(byteCount: number): string {
    return createHash("sha256").update(this.#head.subarray(0, Math.min(byteCount, this.#headBytes))).digest("hex");
  }

  #verifyHead(): void {
    const expected = this.#expectedHead;
    if (!expected || (!this.#hasEnded && this.#headBytes < expected.headBytes)) return;
    if (this.#hashHead(expected.headBytes) !== expected.headDigest) throw new QuireError("invalid_argument", this.#describeMismatch());
    this.#expectedHead = undefined;
  }

  #describeMismatch(): string {
    return `source may be the remainder of that of an earlier call with ${JSON.stringify(this.checkpointPath)}; pass the whole body, or delete that checkpoint`;
  }
}
