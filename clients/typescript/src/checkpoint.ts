// Checkpoint files of uploads. internal/client/checkpointfile defines the format.
import type { FileHandle } from "node:fs/promises";

import { QuireError } from "./errors.js";

export const HEADER = "quire-upload-checkpoint 1\n";
const MAX_TORN_BYTES = 16 << 20;
const LINE_PATTERN = /([0-9a-f]{64}) ((?:[0-9a-f]{2})+)\n/gy;

interface CheckpointPart {
  prefixDigest: Buffer;
  token: Buffer;
  lineOffset: number;
}

/** A write error only causes a later upload to resend parts. */
const ignoreWriteError = () => undefined;

export class Checkpoint {
  private constructor(
    private readonly file: FileHandle,
    readonly reusableParts: CheckpointPart[] = [],
  ) {}

  /** Reads file, which is open at path for reads and appends. */
  static async readFile(file: FileHandle, path: string): Promise<Checkpoint> {
    if (!(await file.stat()).isFile()) throw new QuireError("invalid_argument", `checkpointPath ${JSON.stringify(path)} is not a regular file`);
    const checkpoint = new Checkpoint(file);
    const header = await file.read(Buffer.alloc(HEADER.length), 0, HEADER.length);
    if (header.buffer.toString() !== HEADER) {
      // After a power loss, an unsynced file may have only a prefix of HEADER and zero bytes.
      const content = (await file.stat()).size > MAX_TORN_BYTES ? undefined : Buffer.concat([header.buffer, await file.readFile()]);
      if (!content || !HEADER.startsWith(content.toString("latin1", 0, content.findLastIndex(Boolean) + 1))) {
        throw new QuireError("invalid_argument", `${JSON.stringify(path)} is neither empty nor an upload checkpoint`);
      }
      await file.truncate(0);
      await file.appendFile(HEADER).catch(ignoreWriteError);
      return checkpoint;
    }
    let lineOffset = HEADER.length;
    for (const [line, prefixDigest = "", token = ""] of (await file.readFile("latin1")).matchAll(LINE_PATTERN)) {
      checkpoint.reusableParts.push({ prefixDigest: Buffer.from(prefixDigest, "hex"), token: Buffer.from(token, "hex"), lineOffset });
      lineOffset += line.length;
    }
    await file.truncate(lineOffset);
    return checkpoint;
  }

  /** Returns the next part if the body through its end has prefixDigest. */
  async reusePart(prefixDigest: Buffer): Promise<Uint8Array | undefined> {
    if (!this.reusableParts[0]?.prefixDigest.equals(prefixDigest)) await this.discardReusableParts();
    return this.reusableParts.shift()?.token;
  }

  async discardReusableParts(): Promise<void> {
    const [firstPart] = this.reusableParts.splice(0);
    if (firstPart) await this.file.truncate(firstPart.lineOffset).catch(ignoreWriteError);
  }

  async appendPart(prefixDigest: Buffer, token: Uint8Array): Promise<void> {
    await this.file.appendFile(`${prefixDigest.toString("hex")} ${Buffer.from(token).toString("hex")}\n`).catch(ignoreWriteError);
  }
}
