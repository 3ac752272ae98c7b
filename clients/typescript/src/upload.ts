import { createHash } from "node:crypto";

import { QuireError } from "./errors.js";
import { type FinishUploadResponse, StoreService } from "./quire/v1/quire_pb.js";
import type { Router } from "./router.js";

export type Upload = FinishUploadResponse;
export type BodySource = AsyncIterable<Uint8Array> | Iterable<Uint8Array>;

const PART_BYTES = 4 << 20;

async function* splitParts(source: BodySource): AsyncGenerator<Uint8Array> {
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

export async function uploadBody(router: Router, source: BodySource): Promise<Upload> {
  const digest = createHash("sha256");
  const parts: Uint8Array[] = [];
  let expectedSize = 0n;
  let renewalTime = performance.now();
  for await (const data of splitParts(source)) {
    const { part, leaseMs } = await router.sendRequest(StoreService.method.uploadPart, { data, previousPart: parts.at(-1) });
    parts.push(part);
    digest.update(data);
    expectedSize += BigInt(data.length);
    if (performance.now() - renewalTime > Number(leaseMs) / 3) {
      renewalTime = performance.now();
      await router.sendRequest(StoreService.method.renewUpload, { handleOrPart: part });
    }
  }
  return router.sendRequest(StoreService.method.finishUpload, { parts, expectedSize, expectedSha256: digest.digest() });
}
