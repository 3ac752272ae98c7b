# What a bulk load costs on hundreds of nodes

**Question.** [Stripes](stripes.md) had run on 59 machines. What grows with the nodes or the stripes, and would stop a load of 60 million objects on 300?

Two clusters of processes on one machine answered it. Both had f = 2, `--max-shard-bytes 1048576` and partitions of about 50,000 objects, so that a few million objects
make as many stripes for each node as 60 million do. One had 282 nodes for 50 s. The other had 105 on five cores that other work also used. That starved it, which showed a collapse.

## Costs of change

| Cause | Change | Before | After |
|---|---|---|---|
| A node's held ranges change with every heartbeat, and went whole to five voters | The symmetric difference from what that voter has confirmed | 4.4 KB per heartbeat | 0.42 KB |
| Most stripe segments change each second, so a difference was most of the map, also in the log | A patch of the replaced segments' stripes | 18.8 KB per fetch; 111 KB on 282 nodes | 5.5 KB |
| A new replica looked for its range's journal on all members, one after another, since the map no longer names the old replicas. Those kept the range, and probed, meanwhile | It asks the source of its import, four at a time. Searches of all members are rare | 5.7 probes per export; 9.1 on 282 nodes | 4.3 |
| Each probe sorted the node's stripes and visited its backfills, under the lock that commits need: 19% of the CPU on 282 nodes | A cache, and work for the asked ranges only | | |
| A relay searched its index for every range of a node at each change: 13% of a voter's CPU, on the routing goroutine | Only for the ranges that differ | | |
| `quire-bench load` wrote the tenants in order, so all generators began on one shard and one builder | A random order of its tasks. The largest tenant then gets 9% of the writes | Largest stripe 1.5 MB after 94 s; 23 MB on 282 nodes | 0.1 MB after 115 s |

Figures are from one run each of 400 s on 105 nodes, with all changes together. Neither run finished its load: the old one made 4,975 of the commits, and the new one 4,589
at a higher load average. So they compare counts, and not speed.

## A congested feed multiplied its own load

A frame that was 50 ms late made a replica fetch from all five voters, each time with all its ranges. The fastest became its relay, and got those ranges again every 50 ms.
Builders gave up after 500 ms, and polled the journals of every node. In 10 s near the end of the old run, that was 70% of the bytes, and almost nothing committed.

| Change | Before | After |
|---|---|---|
| A voter retains a node's ranges under an id | 2,918 MB of fetch requests | 394 MB |
| A builder within the conflict window asks a voter, also after a split, and waits 2 s for it | 1,767,000 journal reads | 43,000 |
| After four timeouts, further ones are 400 ms apart. Filters are repeated with a backoff | 2,250 MB of subscriptions | 1,111 MB |
| | 164,000 fetches | 254,000 |

The last two rows led to one more limit: after three changes of relay, a node makes one in 2 s. [Hedge delays](uniform-slowness.md) also follow the latency now.
A single failure is handled as fast as before.

## 300 simulated nodes

After these changes, 5 voters, 30 gateways and 265 storage nodes with hops of 3 to 6 ms loaded 600,000 objects in 21 s. Stripes had a sixth and partitions a hundredth of their default size.
Moves and indexes had settled 7 s later. In one run, the single generator then reached 13,900 of 25,000 offered commits/s, with a clean audit; what limited it was not isolated. The servers sent about 10.4 messages per commit:
2.1 to fetch moved bodies, 1.5 for registrations, 1.3 for the feed and 0.5 for heartbeats. The same cluster as processes got 4 cores of a busy machine, paused for 10 s at a time and loaded almost nothing.

Heartbeats then became rarer above 66 nodes: 3 ms for each member instead of 2, and followers get every second one. By arithmetic that saves 0.12 messages per commit at 104 nodes and 8,000/s, and 40% on 300.

## Left as it is

- A placement pass at 50,000 stripes takes 11 ms without a change, and about 0.2 s during a load, in `BenchmarkBulkLoad`.
- Every node writes the whole map twice at each change. The controller already limits that to 2 MiB of map a second, and a steady cluster changes a few times a minute.

## On 300 machines

60 million objects loaded in 99 s, and moves and indexes had settled 74 s later, with 55,206 stripes. Voters peaked at 3.0 GiB. **Two estimates were wrong.**

| Estimate | Result | Change |
|---|---|---|
| A collection is cheap, since it makes only 16,000 calls | Its id lists took 3.9 GB within 15 s, or 10 KB per commit. One cycle failed and was repeated, because a blob group had been retired since it began | Ids are sent as differences: 2 bytes instead of 16 where they are consecutive. A retired group is skipped |
| Builders' fetches of moved bodies share calls, with about 265 blob groups | There were 1,200 groups, and 0.9 to 1.3 messages per commit | None. Rounds of 600 ms would save an estimated 30%, and the index lag already misses its target. The next step is a [relay for those fetches](index-cost-in-a-fleet.md), on storage nodes |

Twelve times a second, a node also fetched a whole map from a peer. The probable cause is that a member kept a base for differences only when it was asked. It now keeps each map that it replaces.
None of these changes has run on machines.
