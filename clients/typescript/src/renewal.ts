// Renews pins and upload leases while the caller's code runs.
import { hasCode } from "./errors.js";
import { TRANSIENT_CODES } from "./router.js";

const RETRY_DELAY_MS = 1_000;
const MAX_TIMER_MS = 2 ** 31 - 1;

/** Returns the time until the next renewal. The request that needs an expired lease reports the error. */
export function attemptRenewal(response: Promise<{ leaseMs: bigint }>): Promise<number> {
  return response.then(({ leaseMs }) => Number(leaseMs) / 3, (error: unknown) => (hasCode(error, ...TRANSIENT_CODES, "internal", "outcome_unknown") ? RETRY_DELAY_MS : Infinity));
}

/** Renews one lease until stopRenewal, or until it is garbage collected with an abandoned generator. */
export class Renewal {
  #renewalTime = 0;
  #timer: NodeJS.Timeout | undefined;
  #pendingRenewal: Promise<void> | undefined;
  #isStopped = false;

  /** renewLease returns the time until its next call, and never rejects. */
  constructor(private readonly renewLease: () => Promise<number>, delayMs: number) {
    this.#scheduleRenewal(delayMs);
  }

  /** For a caller whose synchronous code may have delayed the timer. */
  async renewIfDue(): Promise<void> {
    if (performance.now() >= this.#renewalTime) await this.#renewNow();
  }

  /** Resolves once no renewal is in flight. */
  async stopRenewal(): Promise<void> {
    this.#isStopped = true;
    clearTimeout(this.#timer);
    await this.#pendingRenewal;
  }

  #scheduleRenewal(delayMs: number): void {
    this.#pendingRenewal = undefined;
    this.#renewalTime = performance.now() + delayMs;
    if (!this.#isStopped && delayMs !== Infinity) this.#timer = Renewal.#startTimer(new WeakRef(this), delayMs);
  }

  static #startTimer(reference: WeakRef<Renewal>, delayMs: number): NodeJS.Timeout {
    return setTimeout(() => {
      const renewal = reference.deref();
      if (renewal) void renewal.#renewNow();
    }, Math.min(Math.max(delayMs, 0), MAX_TIMER_MS)).unref();
  }

  #renewNow(): Promise<void> {
    clearTimeout(this.#timer);
    this.#pendingRenewal ??= this.renewLease().then((delayMs) => {
      this.#scheduleRenewal(delayMs);
    });
    return this.#pendingRenewal;
  }
}
