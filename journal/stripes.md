# Stripes: a tenant is spread before it is hot

## Problem

A shard was one key range with about an eighth of a node's data, so all but the largest tenants lay on three nodes. Splits and moves for load
[came too late](hot-replicas.md): they copied from the saturated node, for load that was gone after 30 s. Size is known beforehand, and load is not.

## Stripe size

This was computed from the standard workload's folders and their rates, with each folder's home on a random replica. A cell has the busiest
node's transactions over the mean: the median and the worst of 60 draws of the three hot tenants. "One tenant" gives a tenth of the traffic, at 70% of the rate,
to each of the 20 smallest tenants that can carry it at 10 transactions/s per folder. Stripes go to the nodes in rotation, or at random.

| Objects per stripe | 48 nodes, 12 million objects, 40,000/s | The same, at random | One tenant | 261 nodes, 60 million, 100,000/s | The same, at random | One tenant |
|---|---|---|---|---|---|---|
| 500 | 1.09, 1.21 | 1.14, 1.38 | 1.14, 1.22 | 1.20, 1.41 | 1.27, 1.59 | 1.30, 1.40 |
| 1,000 | 1.11, 1.23 | 1.19, 1.56 | 1.15, 1.27 | 1.20, 1.59 | 1.30, 1.77 | 1.48, 1.66 |
| 2,000 | 1.13, 1.28 | 1.23, 1.92 | 1.27, 1.38 | 1.19, 1.63 | 1.37, 2.42 | 1.79, 1.99 |
| 4,000 | 1.15, 1.35 | 1.22, 1.76 | 1.48, 1.59 | 1.26, 2.08 | 1.54, 3.28 | 2.35, 2.67 |
| 16,000 | 1.18, 2.10 | 1.40, 3.02 | 2.17, 2.60 | 1.39, 4.68 | 2.13, 8.67 | 5.28, 6.54 |
| About 90,000, as before | 1.49, 4.88 | 2.03, 4.65 | 2.65, 2.79 | 2.76, 13.9 | 3.82, 16.3 | 9.78, 10.6 |

Rotation is worth more than halving the size, so the planner chooses by neighbors and does not hash. The limit is in bytes, which the store knows
without a scan: 192 KiB gave a mean of 1,130 objects. It doubles as the data grows, which keeps a node at several hundred stripes. If every node holds everything,
the limit is the setting `--max-shard-bytes`, and a node has one range.

## Design

| Question | Choice | Rejected, by reasoning only |
|---|---|---|
| The placement group | The shard itself, now a set of stripes; 12 for each storage node. Repair, drain, balance, the feed floor and status kept their code | A new type between stripes and nodes |
| How a stripe changes its shard | As a transient shard on the source's replicas, which makes an ordinary move and then merges into the destination. A stripe is relabeled only between shards with equal replicas, so there is no second protocol | Joining and leaving lists for each stripe |
| Uncopied pieces | They are not cut yet: adjacent stripes of one shard are always one stripe | A queue of pending stripes in the map |
| Where to cut | Recursive halving, at the shallowest folder bound that leaves 35% on each side. Bounds stay short, and a folder stays whole up to 8 times the limit | A scan of the keys |
| Destination | The least sum of three costs: the nodes' nearby stripes, their bytes, and the shard's bytes. The last two are bounded | Strict rotation, which a later cut in the middle breaks |
| Encoding | Prefix-compressed segments whose bounds follow from the keys, named by their hash: 15 bytes per stripe. The log, the nodes and the clients receive only changed segments | A message for each stripe, which every copy of the map would allocate |
| What a node reports | Its held ranges, once for each change. The leader caches which shards they cover | Ids of held shards: a shard gains stripes, so an old report would claim data that the node lacks, or every merge would void all reports |
| When to cut | Above the limit if the stripe is growing fast, and otherwise at 1.5 times the limit. A few small cuts wait for a wave each minute | One threshold: a load leaves many stripes just below it, and each copy costs six nodes a checkpoint |

Code that worked for each shard would have worked for each stripe. Probes, leases, backfills and journal reads now take range sets, and a watch polls each node once. An
import batch shares one checkpoint. Two defects would have appeared only under continuous cuts, and were found by reading. Each new map raised the version that a
successor must reach, so no stripe could be released during a load. And a collection failed if a stripe moved during its scan.

A stored map without stripes is read as one stripe for each shard. The leader's next map has the table, so the migration is one log entry, followed by ordinary moves.

## Results in the model

`go test ./internal/cluster/placement -run '^$' -bench BulkLoad` runs the real cutter and planner. It loads the namespace in 120 passes, and a copy ends in each pass with probability 0.5.

| | 48 nodes | 261 nodes |
|---|---|---|
| Stripes, shards, size of the map | 9,942, 192, 154 KB | 49,898, 1,044, 809 KB |
| Passes from the last write to the last change | 8 | 11 |
| Copies for each replica of an object | 1.02 | 1.08 |
| One tenant: median, worst | 1.22, 1.35 | 1.60, 1.94 |
| The most on one node, of as many consecutive stripes as nodes; 3 is even | 6 | 7 |
| A pass without a change, with the feed floor | 1 to 2 ms | 9 to 14 ms |
| The planner alone, before the leader's cache | 23 ms | 147 ms |

The guess for the uncached pass on 261 nodes was 20 ms. Its 150,000 binary searches took 0.8 µs each, not 0.1.

## Results with processes

All ran on one machine under heavy other load, so latencies show nothing: the hot tenant's p99 was 62 to 91 ms before, and 19 to 132 ms after. No node was saturated.
There were 24 storage nodes with one processor each, 800,000 objects, and three alternating runs of `--scenario hot-tenant --rate 1400 --folder-rate-cap 0.5`.
That tenant has as many folders as at 28,000/s. No transaction failed.

| | Before | Stripes |
|---|---|---|
| The busiest node's applied commits over the mean | 1.81, 1.60, 1.54 | 1.18, 1.08, 1.16 |
| Its CPU over the mean, idle work included | 1.35, 1.12, 1.28 | 1.20, 1.14, 1.13 |
| MB copied during the run | 7.9, 2.3, 2.0 | 0, 0, 0 |
| MB copied during the load, two runs | 135, 132 | 198, 202 |
| **Applied commits, all nodes, in thousands** | 109, 111, 111 | **147, 143, 143** |
| CPU seconds of all storage nodes | 51, 67, 67 | 65, 79, 72 |

So stripes cost about 30% more applies, because the two folders of a move now rarely share their nodes. Each of those applies has fewer keys.

A load of 1.5 million objects on 18 nodes at 82,000/s had ended its moves within 7 s of its last write. With 2.4 million on 9 nodes, or 700 stripes each, moves ended within 10 s and releases
within 14 s. Former replicas keep stripes until the journal is copied, and reads of the stored journal are paced while commits arrive, so that backlog grows during a load.

A cluster of 0.4.0 with 12 storage nodes and 400,000 objects was upgraded while 22 single nodes, and twice all nodes, were killed. It went from 35 shards to 346 stripes.
A watch from the first version returned the same keys as before, and the audit passed.

## The first run on 59 machines failed

A load of 270,000 objects/s left a tenant of 130,000 objects on three nodes, which saturated at 24,000/s. The first guess was a stripe that had never been cut. The model
reproduces another cause; the fleet's map was not kept. That load took every move that the nodes allow, and the planner chose the best destination that was free. Among 192 shards a few
have the same replicas, and such a shard needs no move. So the pieces alternated between the two: 24 of 24 consecutive stripes on one node.

| Change | Result in the model |
|---|---|
| A piece waits unless its destination is nearly the best of all, and so do the later pieces of its stripe | At most 8 of 24 |
| Once a minute, the leader relocates stripes where a node has over three times its share of a run. This also covers unknown causes | 12 of 24 became at most 10, and stayed |
| Keeping the last piece on the source instead of the largest | Reverted: 1.18 copies instead of 1.02 |

With processes and a sixteenth of the moves, 1 million objects on 24 nodes then ended with at most 6 of 24.

## What remains

- Every node still writes the whole map to its disk at each change, and decodes all stripes when one changes.
- A watch of a tenant calls at least a third of the nodes that hold it, up to twice for each page. Before, most tenants needed one call.
- Each import and release writes a whole checkpoint.
- Load inside one stripe stays on three nodes, and nothing reacts to it.
