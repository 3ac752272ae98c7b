# Retries of Python, TypeScript and S3 callers

The Go client admits by measured delay and pays for retries from one budget ([design](admission.md)). The other callers did neither.
All measurements are model-made, on a machine whose load average was 70 to 230 on 32 cores, so they are counts or simulated time.

## Python and TypeScript

**Problem**, from reading and then from mocks that refuse commits for 2 s (`clients/conformance/overload_test.go`). Each column is one run.

| Count | Python before | After | TypeScript before | After |
|---|---|---|---|---|
| Discoveries of 100 refused callers | 138 | 2 | 248 | 2 or 3 |
| Commits of 20 callers at 20 storage nodes, while 2 gateways answer `overloaded` | 190 | 0 | 119 | 0 |
| The same under `unavailable` | not run | 2 | not run | 2 |
| Resolutions of one unknown outcome by 40 overlapping callers | 40 | at most 4, the test's bound | already shared | |

The budget bounds the refused commits of those 100 callers at 425, and the three clients sent 170 to 394. The old clients sent only 104 and 270, because the
starved machine and their discoveries slowed them. So that test shows the bound, but it was the count of discoveries that failed before the change.

**Choices.**

- The budget has Go's arithmetic. A request that timed out pays too, as a hedge does in Go. Go's free failover under an empty budget is omitted: these clients
  use one node at a time, and the first paid retry that succeeds moves all callers.
- A reply keeps the node's discovery valid, and concurrent callers share one. Only a failed connection repeats it at once.
- A refused request rotates over the commit gateways. After `unavailable` from all of them, one request per second tries another node, since they may be isolated.
- `Connect-Timeout-Ms` is the timeout of the attempt. The node starts it before it reads the body, so it grows by 1 s for each KiB beyond 16 KiB, which is the slowest
  link that a node accepts. Large requests thus have no useful deadline, and rely on the closed connection. Starting the node's clock after the body would be exact, but nodes of 0.6.0 do not.
- A failure on the way: with a deadline, a silent mock answered `internal` just before the client's own timeout, which ended the failover. Any error that arrives after
  the deadline now counts as no reply, as it did before.
- Idle clients refresh their nodes every 30 s, as Go does. In Python that takes a daemon thread, which a forked process lacks.
- Both keep their check for a node of 0.5.0. Over HTTP, that release's discovery response equals that of 0.6.0 for a token without a prefix, so they cannot refuse it earlier.

## S3

**Problem.** With three nodes of one processor, 500 puts/s, a timeout of 250 ms and immediate retries, no put succeeded in the 13 s after a pause of 3 s.
Further runs on real processes proved nothing either way: the gateway got under one core, and once collapsed before the pause, also with a first version of the fix.
The figures below come from a simulated cluster behind a link of fixed capacity (`s3gateway/overload_test.go`). Its pipes lack the kernel's check for a closed socket, which disfavors the old code.

| Load | Change | Goodput |
|---|---|---|
| 400 callers, timeout 3 s, capacity 50/s | None | 0 for the whole minute |
| | Cancel the transaction of a closed connection, until its commit is sent | 47/s after 30 s |
| | Cancel its commit too (chosen) | 47/s after 12 s; one run of four dipped to 5/s and then held 30 to 45/s |
| 4,000 callers, timeout 60 s, capacity 150/s | The cancellation alone | 120/s for 48 s, then 0, with 5,317 unknown outcomes |
| | Also admit the commits of stalled writes (chosen) | 126 to 128/s in 8 runs of 10, with about 6,100 `SlowDown`; 80/s in one, and 0 in one |

1. A request's context was the server's, so the client's admission never saw a caller give up: it kept the order of arrival and its limit. I guessed that canceling
   a sent commit would cost more than it saves, since the retry must resolve it. It recovers sooner instead, because only commits lower the limit.
2. A write that waits over 1 s for admission counts as stalled, and then committed through `Begin`, which has no admission. In an overload that was every write.

**What remains.** The run of 4,000 callers that collapsed is unexplained, so that scenario is no test yet. To repeat it, pass
`overload{callerCount: 4000, bodyBytes: 2 << 10, putsPerSecond: 150, timeout: time.Minute}` to `checkOverload`. The first scenario passed 10 runs of 10, at 36 to 48/s.

The client starts with about 1,000 transactions in flight, and does not go below about 26. With a capacity of 25/s and 1,500 callers, the first
of those exceeded the client's timeout, and nothing succeeded after 15 s. With a capacity of 50/s and a timeout of 1 s, the goodput was 17/s. Both runs preceded the chosen changes.
The read of the bucket's record precedes admission, and the gateway does not shed load when its own processors are the limit.
