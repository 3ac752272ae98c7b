# One budget for background work

**Problem.** One limiter served repairs, compactions and index work alike. It halved whenever one of five latencies exceeded its baseline by a quarter, and rose by 4 MiB/s
in each 200 ms. A sync of half a millisecond does that by chance, so beside 1,000 commits/s bodies were repaired at 20 to 46 MB/s, on a disk that writes 700. Its floor and the scrub's rate were constants,
which is 28 days for 20 TB. Only the target of a copy was charged, and readers of old changes had a pacer of their own.

| Option | Verdict |
|---|---|
| Raise the floor | Disks differ a hundredfold |
| One total rate with a higher tolerance, divided by weights | Compactions and index merges would raise the latency all day, and not only during a repair. Not built |
| One latency monitor, and a rate for each share with its own tolerance | Chosen. The priority follows: repair raises the latency beyond what maintenance tolerates, so that falls to its floor |

| Share | Tolerates, over the baseline | Rises by | Floor | Ceiling |
|---|---|---|---|---|
| Repair, drains, handoffs, catch-up | Half, 1 ms and twice the noise | Up to a quarter | What is missing, in 24 hours | 1 GiB/s |
| Maintenance: collection, compaction, balancing, indexes | A quarter, and 0.1 ms, as before | 4 MiB/s | A balancing move in 24 hours | 256 MiB/s |
| Readers of old changes | A quarter, 1 ms and twice the noise | Up to a quarter | 1/24 of the processors | Half of them |
| Scrub | | | All chunks in 7 days | Its floor |

No floor is below 8 MiB/s. Repair falls in proportion to the excess, by half at most, so one noisy period costs three quiet ones instead of dozens.

The noise is the mean difference between consecutive periods without background work, and at most half of the baseline. I had expected the wider tolerance to suffice.
But under a light load a period has one or two samples: in `TestNoiseOfWholePeriodsDoesNotPinAShareToItsFloor` repair got 19 MiB/s without this term, and 555 with it.

A source charges each fetch to its own repair share, and returns the delay that it needs. Waiting there would hold a read slot, and could outlast the call's timeout.
The target ignores the part of that delay that would miss its 24 hours. It runs four copy steps at a time, however many groups it lacks.

## Measurements

Three nodes on one disk, with 1.3 GB of bodies and 1,000 transactions/s. One node is emptied. Other work kept the load average of the 32 cores between 35 and 220,
so the figures rank the builds. Every run is listed, in order within its row. The p99 is the median of each second's.

| Build | Load averages | MB/s | p99 during the copy, over that before it |
|---|---|---|---|
| 0.6.0 | 84, 98, 105, 42 | 46, 39, 41, 47 | 1.0, 1.0, 1.05, 1.1 |
| Shares | 50, 104, 122, 158, 114, 83 | 125, 66, 135, 42, 106, 113 | 1.2, 2.2, 0.9, 2.2, 1.5, 1.0 |
| Shares, on an overloaded machine | 220 | 31 | Transactions timed out |
| With the noise term | 45, 35, 57, 86 | 136, 152, 127, 138 | 1.1, 0.7, 1.1, 1.4 |

The goal was 150 MB/s at twice the p99, and one of the last four runs met it. The last one shows why: the copy ran at 220 to 240 MB/s, apart from a ramp of 2 s and a dip of 3 s.
In that dip the target's limit fell from 632 to 20 MB/s, probably because it began to serve and had no baseline yet. A longer repair would pay that once, which was not measured.
In the first run with shares, the five seconds in which the node joined had a p99 of 188 to 979 ms. That is unexplained.

With eight nodes, the 630 MB of a dead one went to all seven others, with either build. 0.6.0 copied 209 MB/s in all, at a load average of 113. The two runs with shares had 34 and 71 MB/s,
at 222 and 134, and transactions timed out; in the second they did so before the node died. The rate of each node in a larger cluster is therefore not established.

**Limits.** A node that serves no foreground, such as one that has just been emptied, starts at the ceiling, and only its sources slow it. The signal is a mean, so it does not bound the p99 itself.
