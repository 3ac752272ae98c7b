# KL8: a write that was delayed as a whole replaced a newer one

A model-made review of the journal listed three cases that [the guard against late writes](bug-L13-stalls-and-false-refusals.md) left. [L63's fix](bug-L63-late-commit-with-id.md) changed none of them.

**A suspend that stops the monotonic clock: fixed.** The pause detector and each running request now also read the wall clock, and count the larger interval. A forward step of that
clock by over 1 s is then a pause: for 2 s, a write gets 503 if its key was just written. `TestSuspendThatStopsTheMonotonicClockIsAStall` shows it with an injected clock. No real suspend was tried.

**S3 behind a proxy: open; a fix was undone.** `X-Amz-Date` may be 15 minutes off, but the offset of a clock is steady, and a delay is not. So the gateway kept each sender's shortest recent lag,
by access key and address, and a write that exceeded it by over 2 s counted as stalled since it was signed. That refused a put that was held for 8 s.

A model-made tester then showed its cost. Behind one load balancer, clients share the address. One whose clock was 5 s slow got 503 for undelayed writes of its own keys, and at 60 s also for
CreateBucket. The fix also missed a restart of the gateway, and a clock that is ahead. A slow clock and a delay give the gateway the same bytes, and a proxy mixes both on one connection.
Accepting a lag that recurs would accept a proxy's stalled queue too. Refusing plain use was judged worse than the bug. `TestKnownIssuePutThatWasDelayedAsAWholeUndoesANewerWrite` shows it.

**Plain HTTP behind a proxy: open, and no fix is possible at the node.** In one run the caller sends A, times out and writes B. In another it writes B, and then sends A.
The node gets the same bytes at the same times, and must commit A in the second. Only the caller can tell them apart, by a condition or a `guard_version`. Requiring one would refuse every plain `PUT`.
The same holds for an HTTP/2 caller that gives up within 1 s and whose cancellation is delayed. `TestKnownIssuePutThatAProxyDelaysAsAWholeUndoesANewerWrite` shows it, and the guarantees state the exception.

No format changes.
