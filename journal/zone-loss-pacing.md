# A lost zone is repaired in waves

**Problem.** `TestZoneLossAndReturnArePaced` runs the planner for 300 nodes at 25,000 commits/s, with a zone away for 3 minutes. Its copies take 3 s, and returned nodes apply
four times the commit rate. The limits for each node allowed almost everything at once, and all of it moved back two minutes later. Worse, all groups for bundles moved together, so none took writes.

| 1,120 shards, 1,269 blob groups, 560 partitions | Before | After |
|---|---|---|
| First 60 s: index partitions that change their builder; 188 must | 238 | 188 |
| Next 120 s: shard moves, and the most at once | 1,120, 744 | 154, 17 |
| Group moves; new standbys | 1,223; 356 | 226; 61 |
| Map changes | 5 | 25 |
| Writable groups for bundles, at the worst moment | **0%** | 72%, as before the repair |
| While the zone catches up: shard moves; group moves | 188; 1,392 | 0; 0 |
| Afterward: shard moves, and the most at once | 932, 188 | 165, 21 |
| Group moves; index handovers at once | 0; 94 | 348; 17 |

## Options

| Option | Verdict |
|---|---|
| No repair while a whole zone is down | Rejected. With f = 2 the log and the bundles wait for a third replica, so their disks fill, and two copies would be permanent |
| A limit on the concurrent moves of the cluster | Rejected as the main rule. Small shards move in seconds, so by my estimate 16 at a time would move 40% of them in two minutes |
| **Spread the starts over a window that grows with the failure** | Chosen. The wasted work is proportional to the absence. It needs no state: a hash of the set's id selects its wave, and the node's silence is the clock |

A mass failure means that over four holders of data are down or catching up, so small clusters behave as before. Then:

- Sets that keep two running copies and lack one start within 30 s for each further node, at most 15 minutes, in waves 10 s apart. They use a quarter of each node's limits, and no target that is catching up. Standbys follow the same waves.
- All other repairs start at once, and first. So does everything once a storage node, a voter or a gateway is short of space.
- Balancing, merging and the relocation of stripes wait, and routine map changes are four times as far apart. Index failover does not wait, since a partition without a builder answers nothing.

Always:

- A move into a worse spread is undone when its members are fit again.
- A returned replica over 2 million commits behind was replaced at once; 80 s of absence sufficed. It now stays while its lag has reached a new low in the last 30 s.
- Moves that improve an acceptable spread, and index handovers, are limited to one for each 16 nodes. No optional move goes to a node that is catching up.
- At most a quarter of the groups for bundles are closed for moves.
- A standby leaves its builder's zone. After a split or a handover the former builder became the standby wherever it was, so a zone's loss could take both and force a rebuild.

**Costs.** Most data has two copies for up to 15 minutes longer, and the log and the bundles are kept as long. With f = 1, a write that had reached only two members can have one copy until the
remaining members have compared their items. The repair also takes more map changes.

## Whole clusters

`TestZoneLossAndReturnCauseFewEvents` kills or cuts off the leader's zone among 26 simulated nodes, past the repair delay, under 20 observers: 1 election, 11 map changes, and 8 of 84 shards in moves at once.

With real processes: 5 voters, 6 gateways and 36 storage nodes, on one shared machine with a load of 80 to 220 on 32 cores. The status was requested every 3 s. These are all runs, and every audit passed.

| Fault, and transactions/s | Lowest 5 s, of the offered rate | Elections | Slowest status | Remarks |
|---|---|---|---|---|
| Killed for 110 s, 600 | 97% | 0 | 186 ms | No failed transaction |
| Killed for 110 s, 300 | 93%, then **37%** | 0 | 250 ms | 20 of 144 shards were repaired, and were back 10 s after the return. The machine's disk filled 35 s after the return, mostly with other programs' files |
| Paused for 110 s, 300 | **89%**, once | 1, at the return | 210 ms | No failed transaction |
| Paused for 110 s, 300 | 93% | 2 | **2.8 s**, before the fault | **Spoiled**: it committed half before the fault. The paused processes never logged or reported again, which is unexplained and did not recur |
| Paused for 30 s, 100, with 18 storage nodes | **83%**, once | 0 | | No failed transaction. 5 s have only 500 arrivals |
| Paused for 80 s, 600, while each voter is stopped half of the time in pauses of 100 ms | **83%**; three intervals under 90% | 0 | **3.0 s** at the instant of the pause, otherwise 978 ms | **693 transactions failed**, at a p50 of 244 ms. No sample showed a running node as down. The slow status was not traced |
