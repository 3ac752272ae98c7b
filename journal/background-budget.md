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
| Repair, drains, handoffs, catch-up | Half, and 1 ms | Up to a quarter | What is missing, in 24 hours | 1 GiB/s |
| Maintenance: collection, compaction, balancing, indexes | A quarter, and 0.1 ms, as before | 4 MiB/s | A balancing move in 24 hours | 256 MiB/s |
| Readers of old changes | A quarter, and 1 ms | Up to a quarter | 1/24 of the processors | Half of them |
| Scrub | | | All chunks in 7 days | Its floor |

No floor is below 8 MiB/s. Repair falls in proportion to the excess, by half at most, so one noisy period costs three quiet ones instead of dozens.

A source charges each fetch to its own repair share, and returns the delay that it needs. Waiting there would hold a read slot, and could outlast the call's timeout.
The target ignores the part of that delay that would miss its 24 hours. It runs four copy steps at a time, however many groups it lacks.

## Measurements

Three nodes on one disk, with 1.3 GB of bodies and 1,000 transactions/s. One node is emptied. Other work kept the machine's load average between 50 and 220.

| Build | Load average | MB/s | Median of each second's p99 before, and during, ms |
|---|---|---|---|
| 0.6.0 | 84 | 46 | 27, 27 |
| 0.6.0 | 98 | 39 | 39, 38 |
| Shares | 50 | 125 | 14, 17. The five seconds before the copy, in which the node joined, had 188 to 979 |
| Shares | 104 | 66 | 36, 79 |
| Shares | 122 | 135 | 27, 25 |
| Shares | 220 | 31 | The cluster was overloaded from 2 s before the node was stopped |

**Limits.** A node that serves no foreground, such as one that has just been emptied, starts at the ceiling, and only its sources slow it. The signal is a mean, so it does not bound the p99 itself.
