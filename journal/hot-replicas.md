# When a hot tenant saturates its replicas

The standard workload gives three tenants a twelfth of the traffic each, and draws new ones every 30 s. On [medium](home-replica.md) such a
tenant may lie on three 2-core nodes that are already 60% busy. **Runs under 30 s hide this**: with `--seed 2` the first draw is harmless, and the second is not.

At 17,000/s one saturated shard stopped the whole cluster for 11.7 s, and 173,117 transactions failed in 75 s.

| Amplifier | Evidence | Change |
|---|---|---|
| Slow homes made many records late, each with its own log entry | 37,000 entries in 1.4 s, and six terms in 6 s | 32 late entries in flight for each gateway; the others of a batch merge |
| Each cancelled read scanned all waiters, under the lock of the apply | 19% of a node's samples | A heap |
| Builders and backfills read the stored journal of the hot node | 14 to 27% of the samples | A time share of 1/24 of each core while commits arrive |
| Reads were hedged to replicas that were as slow | | At over 64 hedges in flight, the next wait 500 ms |
| After 50 ms of lag a home took a read round and read from its peers, without turns | 6% aborts; the state outlived its cause | It waits 500 ms for its own replica, and a commit 300 ms for a home |
| Lagging replicas queued every read for 2 s | 37,000 waiting reads/s | `overloaded` once 128 wait, the next for 250 ms |
| Waiters polled for their turn every 100 ms | 59,000 turn waits/s for 25,000 transactions | The interval doubles, up to 2 s: 30,000/s |
| The client's retry budget was earned everywhere and spent at one node | 4,200 read replies/s from one node | A budget for each node too |

Each row below is one run, in order. Shards kept moving between them.

| State | Offered/s | Seconds | Committed/s | Failed |
|---|---|---|---|---|
| Release 0.2.0 (measured last, on its freshly loaded data) | 17,000 | 60 | 13,970 | 58,075 |
| Before | 17,000 | 75 | 13,989 | 173,117 |
| The first four changes | 17,000 | 75 | At least 14,192 in each second | 15,423 |
| Longer waits, of 1 s and 400 ms | 17,000 | 52 | 16,863 | 10 |
| And the [relay](feed-relay.md) | 17,000 | 52 | 16,859 | 0 |
| The same, with the final waits | 25,000 | 180 | 19,846 | 708,189 |
| Refusals | 25,000 | 65 | 23,949 | 21,605 |
| Slower polls, two runs | 25,000 | 65 | 23,652, 23,412 | 35,811, 58,828 |
| Only a budget for each node, two runs | 25,000 | 65 | 24,192, 23,866 | 8,458, 22,425 |

These did not remove the failures at 25,000/s: no balancing moves (24,306 in 95 s), an eighth of the background rate (53,335), and no slow marks
for pauses with a 2 s wait (57,589). Slower polls halved their messages and changed no outcome.

## What remains

The hot replicas are simply full. One turn then takes over 100 ms, folders that are offered 10/s queue without end, and their transactions are refused at
the deadline. Moves do not help in time: load is averaged over 10 s, the source of each copy is the saturated node, and each import and release writes a whole
checkpoint. Export, import and those checkpoints took about a tenth of all storage nodes' samples, for load that is gone 30 s later.

Next, in this order: split each large tenant over more shards and nodes **before** it is hot, since size is known and load is not; make a move's checkpoint
cover only its range; and keep index builders and their body fetches off hot nodes. The background limiter sees only syncs and commits, not a storage node's CPU.
