# Leases at full size

**Questions**, written before the machines were started. The 59 nodes had four times the load on each gateway, and a sixth of the storage nodes that can stall.

1. With leases and absence checks, is the p99 within twice the floor's on 300 nodes, also with shared folders and with `peak`? Where does the time go now?
2. Do the outages that were not run or were missed hold: a zone that is paused for 3 minutes, voters that stutter, and an overload with deadlines of 250 ms?
3. What is the next wall above 25,000/s?
4. Does indexing now end with the load, and are the searches of `peak` answered?

**Setting.** As [before](full-size-outages.md): 300 nodes on 160 virtual machines, 12 generators, 60 million objects of 256 bytes, TLS, f = 2 and three zones, with the voters in a, a, b, b and c.
The build was 3eb3e06b. Each figure is from one run, no run alternated with an earlier build, and the analysis is model-made. Every run that finished passed its audit.
**After the second run, a host withheld about 60% of one voter's machine in zone b for 20 minutes, and for some of them also of the other's.** That was not planned, and gave the main finding.

## Where the time goes

`transactions` at 25,000/s. The limit is `bench/floor`, which sends a transaction's messages and syncs its bytes, on the same machines just before and after the run.

| | Turns at homes, 150 s | Leases, 180 s | Leases, shared folders, 60 s |
|---|---|---|---|
| Commits/s; failed | 24,845; 0 | 24,860; 0 | 24,737; 0 |
| **One transaction, ms: p50, p99** | 29, 126 | **28, 118** | **24, 85** |
| The floor before and after | 15, 66; 17, 66 | 15, 45; 16, 51 | 17, 42; 14, 49 |
| **Times the floor: p50, p99** | 1.8; 1.9 | **1.8; 2.5** | **1.5; 1.9** |
| Apply lag by node, ms: half, 90%, last (with the heartbeats' age) | 282, 487, 556 | 286, 472, 548 | 285, 474, 552 |
| For each commit: packets, KB sent | 17, 29 | 17, 29 | 18, 29 |
| Load, s: half, 90%, last generator | 69, 70, 70 | 60, 61, 63 | |
| Indexes after the load, s: half, 90%, last partition | 0.1, 21, 144 | 0.1, 0.1, 165 | |

**The run of 180 s misses twice the floor, and the shorter one meets it.** The seconds' p99 was 80 to 500 ms during the first 100 s, and 46 to 100 ms afterward. Both miss the p50 goal of 1.25 times the floor.
Indexing now ends with the load for 90% of the 703 partitions. Why the last took 165 s is still not known. The next tables are from the run of 180 s.

| Traced stage, mean ms | The middle half | The slowest 1% | The slowest 1% with turns at homes |
|---|---|---|---|
| The client's snapshot | 5.5 | 23 | 8.3 |
| Raft | 4.1 | 4.7 | 11 |
| The four hops between client and nodes | 5.3 | **136** | 23 |
| The two hops to the leader | 2.7 | 3.9 | 4.7 |
| Storing the bundle, with its hops | 3.1 | 4.3 | 4.0 |
| The absence check's hops | 2.1 | 3.0 | |
| The leader's entry and certification | 1.6 | 2.1 | 3.7 |
| **Waiting for the folder**, or held behind its holder | 0.03 | **20** | **112** |
| Waiting for a replica to apply | 0.1 | 1.5 | 32 |

| The median machine, % | Computing | Kernel | Waiting for its disk | Withheld | Idle | Its disk is busy | Packets/s sent | Most withheld |
|---|---|---|---|---|---|---|---|---|
| leader (1) | 21 | 26 | 1.9 | 3.3 | 49 | 22 | 16,341 | 3.3 |
| voter (4) | 18 | 21 | 1.9 | 5.9 | 50 | 22 | 7,065 | 9.2 |
| gateway (15) | 11 | 18 | 1.3 | 9.6 | 60 | 22 | 9,816 | 23 |
| storage (140) | 6.1 | 9.3 | 0.10 | 3.2 | 80 | 1.5 | 994 | 55 |
| generator (12) | 9.5 | 14 | 0.00 | 6.2 | 70 | 0.01 | 7,347 | 23 |

**The leases removed the tail that they aimed at**, from 144 to 22 ms. **The slowest 1% are now late on their clients' own hops**, in both directions, at replicas and gateways alike, and with no gateway above 3 ms of the mean.
That points at the generators' machines or their tunnels, of which one lost 23% of its time. It is not proven, since the report does not split the traces by generator. The machines still mostly wait.

## Outages at 25,000/s

The goal is 90% of the offered rate in every 5 s from 5 s after an event, at most two elections, and a status within 1 s.

| Event | The remaining quorum | Raft, mean ms | Commits/s in the worst 5 s | Failed | Goal |
|---|---|---|---|---|---|
| Zone b is paused for 75 s, and returns | Three healthy voters | 5.8 | Above 90%, at a p99 of 92 ms | 0 | Met |
| Zone c with the leader is paused for 180 s | Needs either starved voter | 59 | 18,290; 6 of 46 intervals too low | 12,641 | **Missed** |
| Zone a with the leader is paused for 180 s | Needs both voters of zone b | 203 | 11,124; a mean of 16,137 | 1,704,858 | **Missed** |
| Zone a is paused again for 60 s, without the leader, and with a profile | The same | 137 | 4,481; mostly 10,000 to 12,000 | 738,462 | **Missed** |
| The leader is killed for 12 s | | | 24,433, with two elections in 0.8 s | 0 | Met |
| All voters are paused half of the time, for 30 s | | | **13,655**; 18,782 with turns at homes | 74,645 | **Missed** |

**A lost zone beside a starved voter halves the rate for as long as it lasts.** After zone a returned from 180 s, the rate stayed low for 30 s, while its voters caught up. Nothing fell to zero, and no audit failed.

- The starved voter computed on 1.9 of its 8 cores, and was still a source of the feed, at 30 MB/s. Its mark as a slow node was removed a second after the election, presumably for lack of peers to compare it with.
- The longer commits fill the folders' queues, and **each waiter polls the leader with a call of its own**: 4.35 calls for each commit, against 0.02 in the first row. The leader's user time rose from 1.7 to 3.3 cores during the outage.
- Aborts rose from 0.2% to 9%, and clients and gateways refused the excess.

**A wrong guess.** I suspected that admission takes a slow quorum for a queue, and refuses work that would have committed. So the paused voters were repeated with an allowance of 600 instead of 40 ms.
The worst 5 s fell to 10,963/s, and 201,247 transactions failed. The leader's lease check and reply grew from 10 and 11 to 112 and 118 ms. Admission thus protects a leader that is really congested.
In a profile of that variant, 49% of the leader's lock delay was for the lease table, through `updateFolders`, and 29% for the certifier, through `PrecheckBatch`. The pauses inflate both.

**The leases have made this case worse**, as far as single runs on different hosts show: they moved the queues from the folders' homes on many nodes to the one process that is short of time.
What to try next: one waiting call for each gateway instead of each waiter, no listing before the grant of a long queue, and no feed from a voter that the quorum needs while it is the slowest.

## Higher rates

| Offered | Commits/s | p50, p99 ms | Failed |
|---|---|---|---|
| 60,000/s for 25 s | 59,596 | 35, 129 | 0 |
| 100,000/s for 20 s | 74,042 | 1,081, over 10,000 | 246,513 |
| 108,000/s for 30 s, with deadlines of 250 ms and three immediate retries | 40,009 to 63,369 in each 5 s; before, 26,127 to 34,961 | | The excess; recovered in 3 s |

The overload meets 80% of the earlier, assumed capacity of 36,000/s. Against the 60,000/s that these machines held for 25 s, one of its six intervals misses.
At 100,000/s the two voters of zone b sent no feed, and the other three, the leader among them, sent 217 MB/s each with a quarter to a third of their time idle. That is the likely next wall; it was not isolated.

## `peak`

120 s, begun a minute after zone b had returned: 24,756 commits/s without a failure at 62 and 285 ms, beside 225,000 reads/s. The floor of the transactions alone was 14 and 42 ms.
**5.3% of the text searches and 1.3% of the path searches failed**, mostly as `overloaded`, against 2.5% and 0.4% before and a goal of 0.1%. Spreading the partitions did not fix that. Repair after the outage may have contributed.

## Three nodes on one machine

Three alternating runs on 32 cores. The host withheld most from the first.

| Load | 0.6.0 | 9e5987c6 | PostgreSQL |
|---|---|---|---|
| Saturated, commits/s (768 clients; 128 for PostgreSQL) | 26,394, 42,344, 42,891 | 33,465, 39,946, 42,596 | 13,367, 15,255, 17,336 |
| 30,000/s: p99 ms | 2,335, 20, 22 | 25, 27, 32 | |
| One client: p50 ms | 3.0, 2.65, 2.87 | 2.56, 2.56, 2.66 | 1.39, 1.6, 1.36 |

That is 2.5 to 2.6 times PostgreSQL, so **three times is missed**, and it is no faster than 0.6.0 under load.

This cluster and two of 59 nodes took about 660 core-hours.
