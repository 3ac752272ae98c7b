# Instruments for runs that cannot be repeated

A minute on 300 nodes costs 14 core-hours, and the runs of 0.6.0 there measured the benchmark too. Arrivals spent 8.9 of their 10 s in the generator's queue, 12 generators sent the leader 13 status
calls a second, and each folder belonged to one generator, so that a mutex in the client would have scored perfectly.

## Choices

| Question | Chosen | Rejected |
|---|---|---|
| The queue beyond the in-flight limit | Newest first; the oldest are dropped and count as failed | A switch from oldest to newest by delay: this queue exists only under overload |
| Status calls | The first part alone, pausing for four times a call's duration. The last part of a load alone waits for the indexes | None at all: the status latency is a target |
| Elections | The voters' logs | Polling `/metrics`, which on the leader requests the status |
| The latency limit | Twice the floor's p99 | 15 round trips: that gave 36 ms where the floor's own p99 was 57 to 89 |
| Sizes of shared folders | Every part plans every move in one deterministic model, with a latency of 50 ms, and executes its share | A balancer in each part: by estimate 12 parts could each leave a folder of 30 files 12 short |
| The audit of shared folders | Each part surveys and audits its own folders. Counts and changes travel through the store, which is also the barrier | Every part scans everything, which takes 12 times as long. Merging the ledgers afterwards, which needs the audit's snapshot in a file |
| Reads of a file that another part has moved | The mover takes the reads over, and the previous holder stops after one miss | Stale locations: a growing share of the reads would find nothing, which is cheaper |
| The slowest 1% by node | Sums by latency bucket, with the 24 largest pairs of stage and node in each | All pairs: by estimate 1 MB for each part |

The model has no feedback, so failed transactions let the sizes drift until the next survey. With 200,000 objects, 0.9% of the shared transactions found too few files, and 0.5% in another run without sharing.

The scripts were rehearsed with a network namespace for each of 172 machines, and 300 nodes at 500/s. The largest archive of a machine had 68 KB. The rehearsal missed one failure: a later commit
made the commands refuse repeated flags, on which the scripts' overrides relied.

## A collapse on one machine

`taskset -c 24-31 scripts/benchmark-failover.sh --nodes 14 --separate-roles --objects 200000 --rate 2000 --latency-limit 200ms --voter-procs 1 --conditions stutter-voters --mean-pause 20ms --scenarios overload,overload-250ms-retries`

The nodes and four clients share 8 cores of a machine with load averages of 70 to 160. The capacity was assumed to be 2,857/s, not measured, so compare with the 70% that was committed before the burst.
Each build used its own client. The figures are the commits of each 5 s.

| Build | Callers | Before, % of offered | The burst, % of 2,857/s | From 5 s after it, % of offered |
|---|---|---|---|---|
| 0.6.0 | 10 s | 97 100 97 | 87 45 42 43 34 36 | 157 113 100 98 95 |
| | | 97 99 97 | 61 25 26 46 58 39 | 144 105 98 87 101 |
| | (*) | 99 98 99 | 130 92 96 75 68 75 | 154 109 99 101 97 |
| | (*) | 73 84 86 | 14 22 8 16 12 11 | 11 28 35 56 42 |
| | 250 ms, three retries | 97 88 88 | 12 1 1 0 1 1 | 32 44 57 27 1 |
| | | 97 94 95 | 10 1 1 1 1 2 | 72 70 68 68 67 |
| | (*) | 98 15 1 | 0 0 0 0 0 0 | 0 0 0 0 0 |
| | (*) | 2 3 5 | 0 0 0 0 0 0 | 2 5 2 4 5 |
| 34977951 | 10 s | 96 100 95 | 129 88 122 112 98 76 | 168 104 102 100 96 |
| | 250 ms, three retries | 88 47 33 | 15 9 5 6 11 9 | 56 56 54 54 55 |
| ed40d3d1 | 250 ms, three retries (*) | 59 49 45 | 17 11 12 11 12 12 | 25 16 13 30 26 |

Rows marked (*) have the fix below, and ran at load averages of 120 to 160, at which the setting is past the capacity before the burst. With short deadlines and retries, 0.6.0 fell to 2% or less
in all four runs. With 10 s its result follows the machine's other load. The development builds collapsed with short deadlines too. All audits passed.
A first attempt with pauses of 50 ms is omitted: other programs filled the disk during it.

**A wrong reading.** The steady 55% and 68% after the burst looked like a lasting collapse, but almost nothing failed then: the arrivals found too few files. Unknown outcomes are resolved only after the run,
so the balancer never refilled their sources. It now assumes that they committed, and corrects such a folder's size from its next listing, without another call. In a simulated outage, the arrivals with too few files fell
from between 13 and 40% to under 4%. Resolving during the run was rejected, because it adds log records to an overload. Shared folders have no such feedback, and so allow no overload scenario.

The burst with 10 s deadlines still has many such arrivals in this small namespace: about 1,300/s in the third row, which exceeds its deficit. Probably many transactions in flight have
the same source, whose size falls only at each acknowledgement. Counting them earlier would change the standard workload, so the verdict reports these arrivals instead.

At 1,000/s without conditions, 0773564c met the targets in one run each of `zone-kill`, `zone-pause` and `zone-isolate` (25 s, with a repair delay of 10 s), `leader-return`, `stutter-voters`, `slow-links`
and `overload-retries`. It missed them after `overload-250ms`, through the same fault of the generator. That rate is far below the capacity, so these runs check the scenarios more than the system.
