import type { Outcome } from "./quire/v1/quire_pb.js";

/** A failed call. Only the codes outcome_unknown and outcome_expired mean that it may have committed. */
export class QuireError extends Error {
  override name = "QuireError";
  /** After a commit request, transactionId and snapshot are the arguments of Client.resolveOutcome. */
  transactionId = "";
  snapshot = 0n;
  /** The decision, if one is known. */
  outcome?: Outcome;

  constructor(public code: string, message: string, options?: ErrorOptions) {
    super(message, options);
  }
}

/** No connection to the node could be opened. */
export class NotSentError extends QuireError {}

/** A request that may have reached a node got no valid response. */
export class NoReplyError extends QuireError {}

export function hasCode(error: unknown, ...codes: string[]): boolean {
  return error instanceof QuireError && codes.includes(error.code);
}

/** Refuses unpaired surrogates, whose encoding as U+FFFD would make different keys equal. */
export function validateKey(key: string): void {
  if (!key.isWellFormed()) throw new QuireError("invalid_argument", `key ${JSON.stringify(key)} has an unpaired surrogate`);
}
