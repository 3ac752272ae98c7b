# The console and its statistics

## Problem

The plots need cluster-wide history as soon as the page opens, without Prometheus and without slowing commits. They
matter most when a node has just died.

## Where the history is kept

Only the last option was built; the others were rejected by reasoning.

| Option | Result |
|---|---|
| The page reads each node's `/metrics` | No history on opening, a cross-origin call to each node, and buckets a factor of 2 wide |
| A ring buffer on each node, read by fan-out | 300 calls per refresh, and a dead gateway takes its history with it. On a small cluster that is most of the traffic |
| Fields in the heartbeat | Up to 5 copies a second of a histogram and of names up to 1 KiB, on the commit lane |
| **Gateways push deltas to every voter once a second** | Nothing is sent when idle, and the history outlives any gateway and the leader |

Reports are not in phase with the 2 s intervals, so a voter divides each by its overlap. That needs no synchronized
clocks. A restarted voter lacks history, so the RPC returns that of the voter with the most requests.

Conflict names use a Misra-Gries summary. Its counts are lower bounds, so uniform conflicts show as few; Space-Saving
would show arbitrary folders with inflated counts.

## Cost

`go test ./internal/cluster/statistics -bench .`, three runs on a busy machine. The aim for a whole commit is 120 to 240 µs of
CPU. No end-to-end comparison was run.

| Call | ns |
|---|---|
| Commit: one atomic addition, 3 goroutines on one bucket | 10.6 to 11.2 |
| Abort, 10 names | 32 to 51 |
| Abort, 10,000 names | 201 to 234 |

## What the browser showed

- On a linear axis, one 1.1 s p99 sample flattened a 5 ms p50 for five minutes. The latency axis is logarithmic now.
- Two concurrent calls with a wrong token each reopened the sign-in form, and the second erased the error message.

The tests use playwright-core instead of chromedp, which keeps a browser driver out of the `go.mod` that client users
inherit. The static files are served before the cross-origin check, which would refuse a link from another site.

## Versions and deleted objects

| Source of a folder's deleted objects | Against |
|---|---|
| `ListChanges` from the start of the retention | It omits a key that is absent at both versions, which is every file created within the retention. One purge below the folder refuses the whole call, and the horizon moves between pages |
| `ListVersions` for each key | The page does not know the deleted keys |
| **`deleted_only`: a scan of the rows, with each key's own horizon** | It reads the prefix's whole history, and cannot tell a delete from a move away |

A version is read at the snapshot before its successor, because its own version may precede the retention. A restore compares the
key with the version that the list showed, and commits with a read dependency. The list's own snapshot would not do: it leaves the
conflict window after 30 s.

## A paused node made idle folders the busiest

Three nodes at 700 transactions a second, one paused for 1 s in every 3, nine readings of one run each:

| | Commits/s of the first folder, last four readings | Folders with advice |
|---|---|---|
| Ranked by request time | 0 to 1.2 | Up to 7 |
| By time only if it fills the window, otherwise by count | 4.5 to 8.4 | 0 |

One request of 1 s outweighed 200 of 5 ms, and its sampling weight multiplied it, so slow events now have their own sampling counter.
Ranking by count alone would hide a folder with five commits a second and a queue of ten. The advice needs a mean queue
length of 1, and no slow node.

The time left of an index rebuild was extrapolated from its first batch or from an assumed rate: 5.9 s for a rebuild of 1.1 s. It is now
withheld until a fifth is done or 30 s have passed, and while the total is unknown. The first estimate was then 0.95 s for 0.67 s.
