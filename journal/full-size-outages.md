# A lost zone, an overload and the pacers at full size

**Questions**, written before the machines were started. One machine has neither the cores for 300 nodes at 25,000/s, nor hosts that withhold processors, nor a network.

1. With the status shared, adaptive election timeouts and admission by delay, do 300 nodes keep 25,000/s through the loss and return of a zone, past the repair delay? What is the next wall?
2. Does the goodput hold at three times the capacity, with deadlines of 10 s and of 250 ms?
3. What do early hedges, six commit gateways, half the spacing and no stretching of intervals each gain? The hosts change within minutes, so one run rotates the variants every 7 s.
4. Where does a commit's time go between the gateway and the leader?

A second cluster then asked: does the final build also survive a cut-off zone, voters that pause, and a machine that returns after 15 minutes beside `peak`? Do replicas catch up faster from their peers?

**Setting.** As [for 0.6.0](full-size-0.6.0.md): 300 nodes on 160 virtual machines, 12 generators, 60 million objects of 256 bytes, TLS, f = 2 and three zones.
The first cluster ran 0773564c with the rotation of question 3, and the second d49bf34d. Each figure is from one run, and the analysis is model-made. All 11 audits passed.
**The hosts were quieter than for 0.6.0, and those of the second cluster quieter still.** No run alternated the two releases, so compare the ratios to the floor, and not the milliseconds.

## Where the time goes

`transactions` at 25,000/s for 150 s. The limit is `bench/floor`, which sends a transaction's messages and syncs its bytes, on the same machines just before and after the run.

| | 0.6.0 | First cluster | Second cluster, one storage machine killed at second 0 |
|---|---|---|---|
| Commits/s; failed | 24,742; 1 | 24,777; 13 | 24,845; 0 |
| **One transaction, ms: p50, p99** | 60, 348 | 48, 276 | **29, 126** |
| The floor before and after | 23, 57; 39, 89 | 33, 116; 29, 81 | 15, 66; 17, 66 |
| **Times the floor: p50, p99** | 1.5 to 2.6; 4 to 6 | 1.6; 2.8 | **1.8; 1.9** |
| Apply lag by node, ms: half, 90%, last (from the status, so with its heartbeats' age) | | 265, 484, 556 | 282, 487, 556 |
| Status, ms: half, 90%, last | | 33, 58, 164 | 34, 56, 102 |
| For each commit: packets, KB sent, server CPU µs | | 16, 29, 2,947 | 17, 29, 2,852 |
| Load, s: half, 90%, last generator | | 101, 105, 107 | 69, 70, 70 |
| Indexes after the load, s: half, 90%, last partition | | 0.3, 29, 73 | 0.1, 21, 144 |

The first cluster's run spent most of its time in the variants that proved worse. The p50 goal of 1.25 times the floor is missed, and no run lasted the 10 minutes of the goal.
The following tables are from the second cluster.

| Traced stage, mean ms | The middle half | The slowest 1% |
|---|---|---|
| client.snapshot | 5.7 | 8.3 |
| leader.raft | 5.6 | 11 |
| gateway.batch | 2.5 | 3.8 |
| sequencer.Certify:request | 1.4 | 2.5 |
| Read:request | 1.2 | 5.5 |
| Commit:reply | 1.2 | 4.8 |
| Read:reply | 1.2 | 6.8 |
| sequencer.Certify:reply | 1.2 | 2.2 |
| leader.entry | 1.2 | 2.0 |
| Commit:request | 1.2 | 6.1 |
| blob.Put:reply | 0.94 | 1.6 |
| blob.Put | 0.90 | 1.4 |
| gateway.late_proposal | 0.59 | 1.3 |
| blob.Put:request | 0.57 | 1.0 |
| gateway.BeginWrites:request | 0.54 | 1.0 |
| leader.certification | 0.54 | 1.7 |
| replica.apply | 0.30 | 32 |
| gateway.turn | 0.30 | 112 |
| leader.predecessors | 0.06 | 3.1 |
| Read:call | 0.06 | 3.5 |
| gateway.snapshot | 0.01 | 4.0 |
| gateway.BeginWrites:call | 0.01 | 18 |

| The median machine, % | Computing | Kernel | Waiting for its disk | Withheld | Idle | Its disk is busy | Packets/s sent | Most withheld |
|---|---|---|---|---|---|---|---|---|
| leader (1) | 13 | 25 | 1.7 | 7.6 | 53 | 21 | 15,903 | node0, 7.6 |
| voter (4) | 14 | 23 | 1.8 | 13 | 44 | 26 | 9,638 | node3, 51 |
| gateway (15) | 10 | 17 | 1.1 | 3.6 | 66 | 21 | 10,103 | node18, 29 |
| storage (140) | 6.4 | 9.5 | 0.12 | 2.7 | 80 | 1.7 | 980 | node41, 48 |
| generator (12) | 9.3 | 14 | 0.00 | 4.2 | 70 | 0.06 | 7,340 | node163, 16 |

**The machines mostly wait.** A typical transaction spends a third of its time on the hops of its four round trips, a fifth for its snapshot, and a fifth in Raft.
**The slowest 1% wait for their folder's turn**, 112 ms of about 240, on no particular node: the worst has 3.9 ms of that mean. A turn lasts a whole transaction, so a hot folder multiplies any stall.
The next steps are thus the lease and the absence check, and not shorter timers. The last index partition's 144 s have no known cause.

## The pacers: a wrong guess

The median of the seconds' p50 in ms, for each variant of the first cluster's run:

| Variant, each with the changes above it unless stated | p50 |
|---|---|
| The intervals of 0.6.0, no early hedges | 39 |
| Early hedges | 37 |
| Six commit gateways instead of 15 | 49 |
| Half the spacing and fan-out intervals | 47 |
| No stretching of intervals under load | 60 |
| The same with all 15 gateways | 47 |
| Six gateways and no stretching, with the old spacing | 59 |

Every shorter interval sends more packets through the tunnels, and six gateways concentrate them on fewer machines. **None of these constants was adopted.**
The gain of early hedges is within the noise here, and the seconds' median p99 was even higher with them, 149 against 112 ms. Their evidence is [the stall test](one-hedger.md).

## Outages at 25,000/s

The goal is 90% of the offered rate in every 5 s from 5 s after an event, at most two elections, and a status within 1 s.

| Event | Cluster | Commits/s in the worst 5 s | Failed | Elections | Slowest status, ms | Goal |
|---|---|---|---|---|---|---|
| A zone is killed for 130 s, and returns | First | Above 90% | 4,204, nearly all in the slow start and at the kill | 0 | 456 | Met |
| A zone is cut off for 131 s, and returns | Second | 23,878 | 487, from 65 to 80 s after the cut | 0 | 697 | Met |
| The leader is killed for 12 s | First; second | 23,447; 24,707 | Hundreds; 0 | 1, within 0.6 s | 364; 449 | Met |
| All voters are paused half of the time, for 30 s | First; second | 12,548; **18,782** | About 120,000; 53,680 | 0 | 490; 472 | **Missed** |
| A storage machine returns after 12 minutes, beside `peak` | Second | Above 90% | 0 | 0 | 122 | Met |

The absences exceed the repair delay of 1 minute, but not the goal's 3 minutes. Neither zone held the leader, and no zone was paused.
The 487 failures were waits for the turns of hot folders, around the start of the repair. Which node held those turns was not examined.

**Catch-up.** In the first cluster the returned replicas gained only 10,000 commits/s on their lag, since the voters' feed served all of them. They now read a backlog of over 250,000 commits from their peers.
In the second, no running replica lagged at the run's end, 59 s after the return. The goal is half of the absence.

**Pausing voters** no longer cause elections, and between the clusters the controller stopped reducing its limit for pauses. The remaining deficit is not explained. Every stage that needs the leader takes several times as long, and so does each turn.

## Overload

108,000/s were offered for 30 s, with 25,200/s before and after. The capacity was not measured by its definition; 36,000/s is an assumption, of which 80% is 28,800/s.

| Deadline | Cluster | Commits/s in each 5 s | Afterwards |
|---|---|---|---|
| 10 s | First | 48,585 to 65,048; 0.6.0 fell to 14,464 | No failure. The p99 was 569 ms after 5 s, and 219 ms after 10 s |
| 250 ms, three immediate retries | First | 26,542 to 32,112 | 20,000/s, since the generator had emptied its folders; fixed in ed40d3d1 |
| The same | Second | 26,127 to 34,961, after 54,924 in the first 5 s | No failure, and a p99 of 64 ms, after 5 s |

So nothing collapses, but short deadlines keep only half of what long ones commit, and **miss the goal**. A commit then costs 34 packets instead of 17, and the generators are the busiest machines.

## Other runs of the second cluster

- **`peak`, 150 s:** 24,788 commits/s without a failure at 61 and 244 ms, beside 225,000 reads/s at 21 to 23 and under 100 ms. Index builders refused or timed out 2.5% of the text searches and 0.4% of the path searches; the goal is 0.1%. No floor was run.
- **Folders that all generators share, 40 s:** 24,886/s without a failure at 22 and 62 ms. No floor was run.

## Three nodes on one machine

Three alternating runs of 4 to 8 s on 32 cores, with 1 million objects, each release with its own `quire-bench`. No transaction failed, and all audits passed. The host withheld most from the first run of 0.6.0.

| Load | 0.6.0 | f277e383 |
|---|---|---|
| One client: p50 ms | 3.1, 2.8, 3.2 | 3.4, 2.6, 3.3 |
| 25,000/s: p99 ms | 1,391, 19, 27 | 24, 22, 21 |
| 768 clients: commits/s | 28,238, 43,270, 41,941 | 38,167, 36,427, 40,325 |
| 768 clients: server CPU µs per commit | 513, 422, 421 | 465, 459, 443 |

So nothing got faster here, and **the saturated rate may be a tenth lower**, with 5 to 10% more CPU per commit. The cause is not known: tracing, admission and hedges are all new on that path.

## Waste

The two clusters and a tiny one took about 725 core-hours. About 55 were lost to a race in the script that restarted all nodes, and 80 to 100 while the second cluster waited for a failed build. Build before starting the machines.
