# KL8: a write that was delayed as a whole replaced a newer one

A model-made review of the journal listed three cases that [the guard against late writes](bug-L13-stalls-and-false-refusals.md) left. [L63's fix](bug-L63-late-commit-with-id.md) changed none of them.

**A suspend that stops the monotonic clock: fixed.** The pause detector and each running request now also read the wall clock, and count the larger interval. A forward step of that
clock by over 1 s is then a pause: for 2 s, a write gets 503 if its key was just written. `TestSuspendThatStopsTheMonotonicClockIsAStall` shows it with an injected clock. No real suspend was tried.

**S3 behind a proxy: mostly fixed.** The earlier entry dismissed `X-Amz-Date` because it may be 15 minutes off. But the offset of a clock is steady, and a delay is not.
The gateway keeps each sender's shortest recent lag, by access key and address. A write that exceeds it by over 2 s counts as stalled since it was signed, and gives way to later writes of its key.
With the date's resolution, that covers every delay above 3 s. `TestPutThatWasDelayedAsAWholeUndoesNoNewerWrite` shows it.

- Rejected: comparing the date with the gateway's clock alone. A client whose clock is a minute slow could then overwrite no key within a minute.
- Cost: if machines share a key and an address, one whose clock is over 1 s slower can get 503 for a key that was written within that difference. A clock that is ahead counts as exact,
  so it causes no refusals, and hides delays up to its lead.
- Undetected: a sender with no other request at that gateway in 5 minutes, a presigned URL, a request dated only by `Date`, and a newer write from before the gateway's oldest sample of the version, which is at least 3 minutes old once it has run that long.

**Plain HTTP behind a proxy: open, and no fix is possible at the node.** In one run the caller sends A, times out and writes B. In another it writes B, and then sends A.
The node gets the same bytes at the same times, and must commit A in the second. Only the caller can tell them apart, by a condition or a `guard_version`. Requiring one would refuse every plain `PUT`.
The same holds for an HTTP/2 caller that gives up within 1 s and whose cancellation is delayed. `TestKnownIssuePutThatAProxyDelaysAsAWholeUndoesANewerWrite` shows it, and the guarantees state the exception.

No format changes.
