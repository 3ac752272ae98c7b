# Reads through a gateway, or directly from replicas

The direct form was later deleted; see [read-owners.md](read-owners.md).

**Problem.** `peak` at 25,000/s adds 225,000 reads/s. On separate machines it reached 5,000 to 8,000/s with idle cores:
a machine passes about 45,000 packets/s each way, and every read cost a gateway two to six.

## Method

`go test ./internal/gateway -simulate -run PeakTraffic -v` runs 3 voters, 8 gateways and 12 storage nodes in simulated time,
with round trips of 2.8 to 5.6 ms, 200,000 objects and one client at 1,500 transactions/s, the rate of one of 16 generators.
It counts messages and socket writes in both directions. CPU takes no time there, and TCP acknowledgements are not
counted. Each figure is one run of 3 s; a repetition changed the counts of the gateway form by under 1%.

## The gateway form

Each row removes one change from the final code. Counts are per transaction, which brings nine reads.

| Variant | Client-gateway writes | Gateway-storage writes | Stat p50, ms |
|---|---|---|---|
| Final | 8.4 | 23.7 | 10.0 |
| Without paced writes ([transport.md](transport.md)) | 17.3 | 24.1 | 9.9 |
| A random gateway per read, instead of one per 2 ms | 15.5 | 24.3 | 9.7 |
| Without both | 19.4 | 24.0 | 9.5 |
| Without the cache of bodies | 8.5 | 26.4 | 10.0 |
| Cached reads expire after 1.2 to 2.4 s, and a quarter of the hash buckets | 8.4 | 24.2 | 10.0 |
| Transactions alone | 4.0 | 10.5 | |

Pacing and the 2 ms slices need each other: one makes a connection dense, and the other lets its frames share a write.
The longer validity gained little in a run of 8 s. By calculation from the Zipf shares it lowers the miss ratio at 25,000/s
from about 0.65 to 0.5; that is not measured. Neither is the new limit of 1,024 remote reads per gateway, which follows
from 14,700 reads/s at 13 ms and the transactions exceeding the former 256.

Choosing the gateway by a hash of the key would raise the hit ratio, but would leave each connection with 800 reads/s,
too few to share packets, and put 5% of all gets on one gateway. It was not built.

**Failed: small chunks on the read lane,** so that other reads carry their TCP acknowledgements. On 15 local processes at 130
transactions/s of `peak`, 19,889 to 20,045 segments/s against 19,506 and 19,838; a third run of the old code had no traffic in its
sample. See the commit "Fetch small chunks on the read lane" and its revert.

## The direct form

A storage node that took its own snapshots would run read rounds, and each round carries a summary of all commits: 274
nodes would need 16 times the leader's summary traffic, and would get one round in 40 ms. A replica that is told the
newest version would ask a voter for nearly every read ([round-trips.md](round-trips.md)). So the client does what a gateway does. It
asks a replica for its applied state and, at the same time, one gateway for the snapshot and the last write of each folder,
in one call for all reads of a millisecond. If the replica was behind that write, or takes 200 ms, the gateway answers.
The replica's own gateway fetches a body. The client shares the gateway's version and read code, but picks its replica
itself: the router needs a member's view of the cluster.

| Per transaction of `peak` | Transactions alone | Gateway | Direct |
|---|---|---|---|
| Client-gateway messages, writes | 4.0, 4.0 | 22.2, 8.4 | 5.9, 5.7 |
| Client-storage | | | 18.1, 17.5 |
| Gateway-storage | 10.6, 10.5 | 24.4, 23.7 | 11.9, 11.8 |
| Storage-storage | 2.9, 2.8 | 3.4, 3.2 | 4.8, 4.7 |
| Gateway-voter | 7.0, 7.0 | 10.6, 10.6 | 10.0, 10.0 |
| Storage-voter | 1.2, 1.2 | 1.3, 1.3 | 1.3, 1.2 |
| Added messages and writes per read, all links | | 4.1, 2.4 | 3.0, 2.9 |
| Bytes between gateways and clients or storage, KB | 20.2 | 41.7 | 21.6 |
| Sequential round trips of a stat or listing; of a get | | 2; 2 or 3 | 2; 2 |
| Stat p50 and p99, ms | | 10.0, 16.7 | 9.5, 20.2 |
| Listing | | 10.0, 12.5 | 9.5, 18.2 |
| Get | | 11.9, 17.8 | 9.5, 22.5 |

## Real processes

Two clusters of 3 voters, 4 gateways and 8 storage nodes, with 500,000 objects, ran `peak` at 1,500/s at the same time over
loopback on a busy machine, three times for 7 s. Each form kept its cluster. The last two rows are from the last two runs.

| | Gateway | Direct |
|---|---|---|
| Get p50, ms | 9.7, 8.5, 9.9 | 9.3, 7.4, 8.3 |
| Get p99, ms | 65, 56, 42 | 52, 44, 35 |
| Server CPU per transaction, µs | 5,849, 5,651, 5,684 | 5,816, 5,763, 5,727 |
| Client CPU | 967, 840, 767 | 1,160, 1,069, 1,022 |
| Gateways' CPU alone | 2,514, 2,585 | 2,120, 2,146 |
| Write calls of the client | 2.8, 2.6 | 8.6, 8.4 |

So the direct form was faster in every run here, while the simulation gives it the worse p99.

## Choice

The gateway form is the default. It needs fewer packets in all and a fifth less client CPU, shields the replicas of a popular key,
works with prefix tokens, and does not connect 10,000 clients to 274 nodes each. Its load lands on the gateways, which
can be added: by extrapolation, 25,000/s puts 32,000 to 44,000 packets/s each way on each of 17, which is their limit, so it
needs about 30. `Config.DirectReads` stays as a switch for a cluster with few gateways and few, busy clients.

With the switch forced on, `internal/testing/faulttest` passed, and so did `internal/testing/healtest` except one check of blob group shares in
`TestGrowthFromOneNode`, whose history was clean.
