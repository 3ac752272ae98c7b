# The new commit path on 59 machines

**Question.** On one machine, 96 storage nodes saturate the 32 cores near 8,000/s ([figures](scaling-on-one-machine.md)), so that machine cannot say what limits
a real cluster. On 11 machines with 8 cores and 48 with 2: which role saturates first, at what rate, and which waits make up the p99 below that rate?
The simulation predicts a p50 of 18 ms and a p99 of 35 to 42 ms, but charges nothing for CPU or packets.

Four clusters of 5 voters, 6 gateways, 48 storage nodes and 6 generators ran one after another, each with 12 million objects of 256 bytes and TLS. R was 2.2 to 3.9 ms.
Every row is one run of 15 to 25 s unless stated, and every audit passed. **Builds on different clusters are not comparable in latency**, since the hosts differed.

| Build | Offered/s | Commits/s | p50 ms | p99 ms | Failed | What limited it |
|---|---|---|---|---|---|---|
| 11ef43a3 | 3,000 | 2,719 | 102 | Timeout | 1,264 | Single hot folders |
| | 15,000 | 14,773 | 107 | 3,262 | 105 | The same |
| | 25,000 | 24,347 | 117 | 1,934 | 108 | The same |
| 72e17455: stripes, slices, arrival order | 15,000 | 14,842 | 66 | 197 | 0 | |
| | 24,000 | 23,135 | 94 | 1,701 | 1 | One tenant was left on three nodes |
| | 31,000, twice | 26,469, 27,845 | 109, 128 | Timeout | 56,169, 21,422 | The same; the relay's one goroutine; bundles on storage nodes |
| | 40,000 | 6,451 | | | Most | Collapse |
| 8937358d: those fixed, range leases | 25,000 | 24,709 | 60 | 292 | 0 | |
| | 40,000, 32,000, 20,000 with a hot tenant | 3,374, 449, 6,545 | | | Most | Leases; the leader's link |
| 33fdc5d0: log fan-out | 25,000 | 24,453 | 88 | 1,196 | 0 | |
| | 35,000, 45,000 | 10,536, 9,881 | | | Most | Leases |
| Their time at the leader bounded | 35,000, twice | 9,540, 11,764 | | | Most | Leases |
| The same, with clients that take no lease | 35,000 | 31,029 | 168 | Timeout | 15,939 | |
| daf1d197's rule for leases | 35,000 | 32,432 | 110 | 9,110 | 3,705 | Hot folders |
| | 15,000 for 65 s | 14,691 | 75 | 4,575 | 2,675 | One generator lost 68% of its cores; not isolated |
| | 15,000 with a hot tenant | 13,339 and 911 | 68 and 114 | 1,912 and timeout | 839 | Its folders |
| | `peak` at 8,000, before [read owners](read-owners.md) | 7,383 | 161 | 9,806 | 1,036, and 2% of reads | One storage node at 95% |

## A hop takes 10 ms, at any rate

The idle round trip was under 3 ms, but under load the kernel measured 7 to 14 ms on machines that were 20% busy. The hosts withheld up to 60% of a machine's time. A spinning
process mostly got over 90% of its cores, while the p99 of a 1 ms sleep was up to 13 ms late. So the cost seems to be each wake-up of an idle virtual core. Confining voters and gateways to
two cores did not help (p50 125 against 95 ms at 5,000/s). No run met the latency limit, so the capacity as defined is unmeasured. Reports now include `max_host_steal`.

With such hops a folder at the workload's cap is near its serial limit, and that queue is the p99. [Ordering at the leader](arrival-order.md) shortened its cycle, and
[the fastest peers](fastest-peers.md) the attempt.

## Leases turned congestion into collapse

In congestion, turns expire and transactions abort. Each then took a range lease, which blocked the moves into its folder, whose own turns then expired. About 800 leases a second
came with up to 24,000 lease calls at the leader. The cause was [found later](congestion-collapse.md).

Two guesses failed: six retries in the folder's turn before a lease, and bounding the queue's time under the leader's mutex. Both are kept. The first covered only conflicts that name
the listed folder. What worked: a fast function whose attempt outlasted its turn retries in the turn, whatever the conflict. Slow functions still take leases, and many of them could probably
repeat the collapse.

## Not built

A busy client could ask the leader and its witnesses directly, which saves one round trip of six. But the gateway needs a summary through that snapshot to open seals, and would wait for
it half of the time, unless the leader pushed one to each gateway for each entry. The estimate is 15% of the latency, for a safety check in the client and more peers at the leader.
