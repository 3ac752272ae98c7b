import { createHash } from "node:crypto";
import { open } from "node:fs/promises";
import { Readable } from "node:stream";

import { Checkpoint } from "./checkpoint.js";
import { hasCode, QuireError } from "./errors.js";
import { type FinishUploadResponse, StoreService } from "./quire/v1/quire_pb.js";
import type { Router } from "./router.js";

export type Upload = FinishUploadResponse;
export type BodySource = AsyncIterable<Uint8Array> | Iterable<Uint8Array>;

export interface UploadOptions {
  /**
   * A file that records the stored parts. A later call with it needs a new source of the whole body, but sends only
   * from the first part that is absent or differs. The caller deletes the file after the commit.
   */
  checkpointPath?: string;
}

export const PART_BYTES = 4 << 20;

/** The streams and iterators that an upload has begun to read. A repeated upload would store only their remainder. */
const consumedSources = new WeakSet<BodySource>();

async function* splitParts(source: BodySource): AsyncGenerator<Uint8Array> {
  if (consumedSources.has(source)) throw new QuireError("invalid_argument", "an earlier upload has read source; create the stream or iterator again");
  if (source instanceof Readable || source instanceof ReadableStream || (typeof source === "object" && "next" in source)) consumedSources.add(source);
  let part = new Uint8Array(PART_BYTES);
  let length = 0;
  for await (let chunk of source) {
    // A stream with an encoding yields strings, which its type does not show.
    if (!(chunk instanceof Uint8Array)) throw new QuireError("invalid_argument", `source yields a ${typeof chunk}; expected a Uint8Array`);
    while (chunk.length > 0) {
      const head = chunk.subarray(0, PART_BYTES - length);
      part.set(head, length);
      length += head.length;
      chunk = chunk.subarray(head.length);
      if (length === PART_BYTES) {
        yield part;
        [part, length] = [new Uint8Array(PART_BYTES), 0];
      }
    }
  }
  if (length > 0) yield part.subarray(0, length);
}

export async function uploadBody(router: Router, source: BodySource, { checkpointPath }: UploadOptions = {}): Promise<Upload> {
  if (checkpointPath === undefined) return sendParts(router, source);
  // A stream can fail before the iteration adds its listener. The iteration then throws that error.
  if (source instanceof Readable) source.on("error", () => undefined);
  const file = await open(checkpointPath, "a+", 0o600);
  try {
    return await sendParts(router, source, await Checkpoint.readFile(file, checkpointPath));
  } finally {
    await file.close();
  }
}

async function sendParts(router: Router, source: BodySource, checkpoint?: Checkpoint): Promise<Upload> {
  const digest = createHash("sha256");
  const parts: Uint8Array[] = [];
  let expectedSize = 0n;
  let renewalTime = performance.now();
  let leaseMs = checkpoint?.reusableParts.length ? await renewCheckpoint(router, checkpoint) : 0n;
  for await (const data of splitParts(source)) {
    const prefixDigest = digest.update(data).copy().digest();
    expectedSize += BigInt(data.length);
    let part = await checkpoint?.reusePart(prefixDigest);
    if (!part) {
      ({ part, leaseMs } = await router.sendRequest(StoreService.method.uploadPart, { data, previousPart: parts.at(-1) }));
      await checkpoint?.appendPart(prefixDigest, part);
    }
    parts.push(part);
    if (performance.now() - renewalTime > Number(leaseMs) / 3) {
      renewalTime = performance.now();
      await router.sendRequest(StoreService.method.renewUpload, { handleOrPart: part });
    }
  }
  return router.sendRequest(StoreService.method.finishUpload, { parts, expectedSize, expectedSha256: digest.digest() });
}

/** Returns the new lease of the reusable parts in milliseconds, or discards them if they can no longer commit. */
async function renewCheckpoint(router: Router, checkpoint: Checkpoint): Promise<bigint> {
  const parts = checkpoint.reusableParts.map((part) => part.token);
  try {
    // FinishUpload changes no state. It validates the signatures and the order of all parts.
    await router.sendRequest(StoreService.method.finishUpload, { parts, expectedSha256: checkpoint.reusableParts.at(-1)?.prefixDigest });
    return (await router.sendRequest(StoreService.method.renewUpload, { handleOrPart: parts[0] })).leaseMs;
  } catch (error) {
    if (!hasCode(error, "upload_expired", "invalid_argument", "checksum_mismatch")) throw error;
  }
  await checkpoint.discardReusableParts();
  return 0n;
}
