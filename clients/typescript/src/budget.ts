/** Each success earns 1/SUCCESSES_PER_ATTEMPT of an attempt, and so does each IDLE_EARNING_MS. */
const SUCCESSES_PER_ATTEMPT = 20;
const IDLE_EARNING_MS = 1;
const MAX_SAVED_ATTEMPT_COUNT = 200;

/** Bounds the attempts that a client adds to a busy cluster. Its arithmetic is equal in all clients. */
export class RetryBudget {
  /** In successes. */
  #debt = 0;
  #earnedTime = performance.now();

  /** A paid attempt that succeeds is refunded, so the backlog of an outage drains at the speed of the cluster. */
  recordSuccess(isPaid: boolean): void {
    this.#reduceDebt(isPaid ? 1 + SUCCESSES_PER_ATTEMPT : 1);
  }

  /** Returns false if no attempt is left. */
  takeAttempt(): boolean {
    const now = performance.now();
    this.#reduceDebt((now - this.#earnedTime) / IDLE_EARNING_MS);
    this.#earnedTime = now;
    if (this.#debt >= MAX_SAVED_ATTEMPT_COUNT * SUCCESSES_PER_ATTEMPT) return false;
    this.#debt += SUCCESSES_PER_ATTEMPT;
    return true;
  }

  #reduceDebt(successCount: number): void {
    this.#debt = Math.max(0, this.#debt - successCount);
  }
}
