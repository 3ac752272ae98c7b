import { createHash } from "node:crypto";
import { type FileHandle, open } from "node:fs/promises";
import { resolve } from "node:path";
import { Readable } from "node:stream";

import { Checkpoint } from "./checkpoint.js";
import { hasCode } from "./errors.js";
import { type FinishUploadResponse, StoreService } from "./quire/v1/quire_pb.js";
import { attemptRenewal, Renewal } from "./renewal.js";
import type { Router } from "./router.js";
import { type BodySource, SourceGuard } from "./source.js";

export type Upload = FinishUploadResponse;

export interface UploadOptions {
  /**
   * A file that records the stored parts. A later call with it needs a new source of the whole body, but sends only
   * from the first part that is absent or differs. The caller deletes the file after the commit.
   */
  checkpointPath?: string;
}

const PART_BYTES = 4 << 20;

/** Renews the leases of its uploads until stopRenewals. */
export class UploadLeases {
  readonly #renewals: Renewal[] = [];

  constructor(private readonly router: Router) {}

  addLease(firstPart: Uint8Array, leaseMs: bigint): Renewal {
    const renewal = new Renewal(() => attemptRenewal(this.router.sendRequest(StoreService.method.renewUpload, { handleOrPart: firstPart })), Number(leaseMs) / 3);
    this.#renewals.push(renewal);
    return renewal;
  }

  stopRenewals(): void {
    for (const renewal of this.#renewals) void renewal.stopRenewal();
  }
}

async function* splitParts(chunks: BodySource, onChunk: () => Promise<void> | undefined): AsyncGenerator<Uint8Array> {
  let part = new Uint8Array(PART_BYTES);
  let length = 0;
  for await (let chunk of chunks) {
    await onChunk();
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
  const path = checkpointPath === undefined ? undefined : resolve(checkpointPath);
  const [guard, leases] = [new SourceGuard(source, path), new UploadLeases(router)];
  // A stream can fail before the iteration adds its listener. The iteration then throws that error.
  if (source instanceof Readable) source.on("error", () => undefined);
  let file: FileHandle | undefined;
  let upload: Upload | undefined;
  try {
    let checkpoint: Checkpoint | undefined;
    if (path !== undefined) {
      await guard.loadCheckpointHistory();
      file = await open(path, "a+", 0o600);
      checkpoint = await Checkpoint.readFile(file, path);
    }
    return (upload = await sendParts(router, leases, guard.readChunks(), checkpoint));
  } finally {
    leases.stopRenewals();
    guard.endUpload(!upload);
    await file?.close();
  }
}

export async function sendParts(router: Router, leases: UploadLeases, chunks: BodySource, checkpoint?: Checkpoint): Promise<Upload> {
  const digest = createHash("sha256");
  const parts: Uint8Array[] = [];
  let expectedSize = 0n;
  const firstReusablePart = checkpoint?.reusableParts[0]?.token;
  const reusableLeaseMs = firstReusablePart && (await renewCheckpoint(router, checkpoint));
  let renewal = reusableLeaseMs ? leases.addLease(firstReusablePart, reusableLeaseMs) : undefined;
  for await (const data of splitParts(chunks, () => renewal?.renewIfDue())) {
    const prefixDigest = digest.update(data).copy().digest();
    expectedSize += BigInt(data.length);
    let part = await checkpoint?.reusePart(prefixDigest);
    if (!part) {
      const response = await router.sendRequest(StoreService.method.uploadPart, { data, previousPart: parts.at(-1) });
      part = response.part;
      if (parts.length === 0) renewal = leases.addLease(part, response.leaseMs);
      await checkpoint?.appendPart(prefixDigest, part);
    }
    parts.push(part);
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
