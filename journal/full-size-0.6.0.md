# Where the time goes at full size, in release 0.6.0

**Questions**, written before the machines were started. One machine has neither the memory nor the cores for them, and no network.

1. Do 300 nodes with 60 million objects sustain 25,000/s for minutes, with and without the reads of `peak`, and where does the time go?
2. What is the least latency that the machines allow for today's message pattern, and for shorter ones?
3. What do a slow machine, the leader's death and the loss of a zone cost at that load, and where is the ceiling?

**Setting.** Commit a230f4fd with TLS, f = 2, three zones and objects of 256 bytes. There were 5 voters, 15 gateways and 12 generators on virtual machines with 8 cores, and
280 storage nodes, two on each machine with 4 cores. Traffic crosses tunnels that use those cores. The idle round trip was 2.3 to 2.5 ms. The hosts were busy, and got busier:
they withheld 10 to 20% of a typical machine, and up to 58%. Each figure is from one run, and the analysis is model-made. All five audits of the 60 million files passed.

## The limit

`floor` sends a transaction's messages and syncs its bytes, and does nothing else. It does not queue the transactions of one folder, and its leader cannot move off a slow machine.
These are runs of 9 s at 25,000/s on the same machines: p50 and p99 in ms.

| Pattern | Before the load | Just after the main run | After the faults |
|---|---|---|---|
| Today's: read; absence check beside the bundle's sync; the log | 23, 57 | 39, 89 | 72, 3,683 |
| No absence check, and hedged reads | 20, 61 | 32, 100 | |
| Also, holders confirm to the leader | 22, 72 | | |
| Instead, bundles go to the voters, with one sync | 20, 59 | 39, 103 | |
| Also, voters answer the gateway | 20, 77 | | |

So these machines allow no p99 of 25 ms, and the shorter patterns gain less than the runs vary. After the faults, the floor carried 65,200 of 100,000/s.

## The main job

| | `transactions`, 180 s | `peak`, 300 s, with all indexes dropped at 182 s |
|---|---|---|
| Commits/s of 25,000; failed | 24,742; 1 | 24,454; 7,077, of which 435 before the drop. 13% of the searches were refused |
| **One transaction, ms: p50, p99** | **60, 348: 1.5 to 2.6 and 4 to 6 times the limit** | **126, 2,090**. A read took 46 and 650 |
| At the client, mean ms: read, commit | 30, 45 | 115, 92 |
| The same for the slowest 1% | 549, 103 | 4,652, 135 |
| The median gateway, mean ms: snapshot; commit | 11; 37 | 18; 63, before the drop |
| Of that commit: bundles; from the proposal to the outcome | 6.5; 27.5, of which Raft takes 9.7 | |
| Wait for a folder's turn, mean ms by node: half, 90%, last | 6.5, 21, 104 | |
| Apply lag by node, ms: half, 90%, last | 36, 63, 127 | 39, 69, 160 |
| Text index lag by partition, ms: half, 90%, last | 0, 174, 313 | 32, 220, 1,411 |
| For each commit: packets, KB sent, KB on disk, server CPU µs | 14, 27, 34, 2,857 | 38, 59, 41, 6,083 |

| The median machine in `transactions`, % | Computing | Kernel, with the tunnel | Waiting for its disk | Withheld | Idle | Its disk is busy |
|---|---|---|---|---|---|---|
| Leader | 18 | 23 | 2 | 19 | 39 | 28 |
| Follower | 15 | 21 | 1 | 10 | 49 | 17 |
| Gateway | 9 | 15 | 1 | 20 | 55 | 20 |
| Storage | 6 | 11 | 0 | 12 | 70 | 2 |

| Phase | Half, 90%, last | Meanwhile |
|---|---|---|
| Load of 60 million objects, by generator | 93, 97, 100 s | The median storage machine was 52% idle |
| Until they are indexed | 110 to 118 s more | It was 83% idle. Partitions went on splitting, to 490 |
| Rebuild of all indexes under `peak`, by partition | 99, 126, 133 s | It was 50% idle. The median second's p99 grew from 0.4 to between 1.4 and 5 s, and for 15 s over 1% failed |

**The machines mostly waited, so coordination must change.** The slowest 1% spend four fifths of their time in the read call, where they queue for their folder, and they hardly retry.
By reading, a turn lasts from its grant until the folder's home has applied the commit: about 100 ms here, which saturates a folder at 10/s.
Twenty different nodes had the most lag in 35 samples, so no single machine explains the tail. Of a commit's 37 ms, 18 pass between the gateway and the leader outside Raft; they were not separated.

## Failures, at 25,000/s of `transactions`

| Event | Result |
|---|---|
| A storage machine or a gateway pauses for 10 s; a gateway has 40 ms added | The worst second's p99 was 1.0 s, 0.3 s and 2.8 s. The last failed about 75 transactions. An earlier backlog overlapped them |
| The leader is killed, and returns after 12 s | A p99 of up to 3.9 s. **26 s after the kill, the goodput fell to between 5,000 and 13,000/s**, when the host withheld half of the new leader's time |
| Then one zone is cut off for 130 s | **Almost no commit for 125 s.** After its return the cluster collapsed again, until the load ended. 4.3 million transactions failed in that run |
| In another run, only one zone's processes stop, for 100 s | **Almost no commit for 100 s**, and 60 Raft terms. The status did not answer. After the return it reached 17,000/s, and collapsed again. The floor ran beside it at 1,000/s without a failure, at a p50 of 29 to 84 ms |
| 100,000/s are offered for 30 s | **14,464/s commit**, falling from 30,000 to under 10,000. Arrivals spent 8.9 of their 10 s in the generator's queue, so part of that is the benchmark's fault |

Most runs also began with 15 to 30 s of latencies of seconds, after the generators' first scan. That is unexplained.
