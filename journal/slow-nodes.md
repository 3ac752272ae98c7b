# Detecting a node that is slow but alive

## Problem

With 40 ms added to one gateway of six, p99 was 2 to 4 s until the delay ended. A leader that was stopped half the time
raised p99 at least fivefold. Status called both clusters healthy, because the only verdict was 2 s of silence. Each caller
had its own estimate of its peers, but a folder's home and the leadership need one answer for the whole cluster.

## Design

Each heartbeat carries three signals. `outlier.ComputeVerdict` compares them on the leader, and the reply carries the result.
Followers copy the marks, so a new leader continues them. No packet is added. [Monitoring](../docs/monitoring.md#slow-nodes)
has the thresholds.

| Signal | Chosen | Rejected by reasoning, not built |
|---|---|---|
| Network | The minimum round trip of 1.1 s, for each voter. A node is an outlier only if it is one toward every voter | A mean or a p99: a busy 2-core node has a p99 of 30 to 45 ms. Round trips to the leader alone: a slow leader makes all nodes equal |
| Disk | Timing the real syncs, and a probe only while the node is marked | A constant probe writes on every idle node. Without a probe, a marked node loses its writes, looks healthy and returns |
| Pauses | The lateness of a 20 ms timer, without the longest pause of the window | The heartbeat timer: 200 ms locks to the phase of a 100 ms cycle of stops, and sees no lateness |

## What went wrong

1. **Three slow syncs marked a healthy leader.** The simulated disks draw sync times from 0 to 32 ms, and
   `TestDeletedObjectsFreeTheirSpace` commits once a second. A window of three samples gave 15 ms against 0.2 ms, leadership moved,
   and the test failed. A window now needs 300 ms of sync time or 16 intervals with a sync.
2. **The mark followed the load.** The first guess was that CPU utilization tells overload from a fault. Three real nodes with
   `GOMAXPROCS=2` were offered 20,000 transactions/s, about 20 times what they committed, on a host with a load average of 45 to 90
   on 32 cores. Saturated nodes there got only 50 to 80% of their cores.

   | Version | Marks |
   |---|---|
   | Wider tolerance from 75% CPU; pauses capped at 1 - CPU | One run: the leader for pauses of 27%, and 5 s later the next leader for round trips of 152 ms |
   | Pauses capped at 1 - CPU/0.75; the round-trip tolerance covers 8 scheduler delays | One run: the leader for syncs of 40 ms, at a scheduler delay of 47 ms |
   | The sync tolerance covers 3 scheduler delays (chosen) | Six runs: one follower, once, for 10 s, for round trips of 89 ms. Its cause was not found. No change of leader |

   The scheduler delay is the median duration of a `runtime.Gosched` in the timer probe. It reached 84 ms in these runs. Timer
   lateness does not show it, because a goroutine that a timer wakes runs next. The price is that a node whose scheduler delay
   exceeds 5 ms is not marked for 40 ms of network delay.
3. **The verdict ran under the tracker's lock,** which commits also take. It costs 2.5 ms for 300 nodes
   (`BenchmarkComputeVerdict`), so it now runs outside the lock, twice in each heartbeat interval.

## Results

The time from the fault until status names the node and another node leads:

| Fault | Where | Time |
|---|---|---|
| 40 ms added to a leader, a follower, or a storage node of 10 | Simulated | At most 1.8 s |
| 40 ms added to a leader's syncs; 400 ms to a follower's | Simulated | 1.4 s; 1.5 s |
| The leader is stopped for 50 ms of every 100 ms | Real processes on one host | 1.3 to 1.6 s |

The stopped node was unmarked 11 s after the fault. Nothing here was measured on separate machines. A marked voter can still
win the election after a leader's crash, and then hands over. Barring it could delay that election by 2 s when it has the longest log.

## Noisy hosts

On 59 virtual machines the marks changed 76 times in 6 minutes. Most were for syncs of 12 to 110 ms on storage nodes, and five for pauses
of 20 to 27%. Each moved the node's folder homes, although no read waits for a sync.

| Option | Verdict |
|---|---|
| A longer window, or a higher tolerance, for all | A disk with 40 ms syncs is then named late or never, also in a quiet cluster. Not built |
| A second kind of mark, which only writes avoid | Status and the log would still flap, and a throttled disk does delay reads. Not built |
| Moderate evidence against a storage node must last 10 s for each other recent outlier, up to 60 s | Chosen |

A quiet cluster marks as quickly as before. So does a noisy one for voters and commit gateways, for network delays, for syncs from about
120 ms, and for pauses from 30%. In a synthetic trace of 40 such episodes of 1 to 18 s, the verdict changes twice
(`TestNoisyStorageNodesRarelyChangeTheVerdict`). It was not measured again on those machines. A new leader learns the noise anew.
