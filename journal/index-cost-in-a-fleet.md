# What indexes cost a commit in a fleet

**Problem.** With 96 storage nodes on one machine, builders caused 1.9 of 10.1 server messages per commit, to fetch the bodies of files that had moved
between partitions. On 59 machines with 12 million objects at 15,000 commits/s, one run gave these costs per commit:

| Cost | Messages | Bytes | CPU µs |
|---|---|---|---|
| Fetching moved bodies | 0.50 | 510 | 60 at the holders |
| Copies to standbys | 0 | 2,756 | |
| Decoding the feed and updating the bindings | | | 46 |
| Tokenizing | | | 32 |
| Merges and sweeps | | | 23 |
| Finding split keys; listing the directories of former partitions | | | 7; 2 |

**Wrong guess: that builders made the stray `ReadChanges` calls**, which carried 1.1 KB per commit there. The profiles show another caller:
a new replica, which copies the retained journal after a shard has moved.

## Moves between partitions

All options but the first two were only estimated.

| Option | Result |
|---|---|
| **Split between tenants** | A split had to leave 35% of the keys on each side, so it cut any tenant that covered the middle. Between tenants 5% now suffice, and a tenant is cut only above 250,000 objects instead of 100,000 |
| **One call for each holder** instead of each blob group | A greedy set cover reaches all groups on under half of the nodes, and prefers the builder's own copy. It gains little while a round has fewer bodies than there are groups |
| Every tenant in one partition | No fetch for 95% of the moves, and 3,000 commits/s cost a builder about a quarter of a core. But a search scans its scope: at 15,000 commits/s of `peak`, those of the largest tenant would need 2 cores, and 5 while it is hot |
| The old partition hands over the terms | One call for each pair of partitions. An inverted index yields a document's terms more slowly than the tokenizer does, and storing the text as well would about double the files that standbys copy |
| Postings stay where they are | Each text search would send the documents of its scope between all partitions |
| Partition a large tenant by content hash | Nothing moves, but each of its partitions needs all of its commits |
| A relay that batches the fetches of all builders | Messages grow with the nodes and not with their square: about 0.4 per commit on 300 nodes, where direct calls need 2 to 3. Each body travels twice. This is the next step for that size |
| Rounds of 500 ms instead of 300 | A third fewer calls at most, and the lag's p99 was already 0.6 to 0.9 s |

`TestSimulatedFleetTraffic` with 96 storage nodes at 8,000/s, one run each. It had 300,000 objects, and the maximum partition size was lowered to the same number.
Both changes together lowered the fetches from 0.45 to 0.22 messages per commit. Their bytes fell from 123 to 48, so there the splits give about all of the gain.

The split key now comes from the ancestors of the median key and the tree's totals, without a scan.

## Persisting and catching up

A persist rewrites all bindings and the content table, 64 bytes for each key, and the standby copies them. A busy partition did that every 45 s, so that a
recovery replayed little. But once shards are small stripes, a replay makes most nodes decode their whole journals, within a twenty-fourth of their cores.
A scan of the keys costs the same at any age of the files.

So a builder that has loaded old files compares them with a snapshot if it lacks more commits than half of its keys. What remains of a recovery is
to tokenize the live bodies that the files lack, and only their number now brings a persist forward from 150 s to 45 s. Overwritten manifests do not count.
Scans read the changes from the node's feed.

Not built: a content table in increments, which would save a third, and standbys without bindings, which would save the rest.

## Bursts on two processors

A round, two tokenizers, a merge, a persist, two searches and the fetches of other builders could all run at once. Go then runs a request only at a preemption, after 10 ms.
All of these now take a lease on one of half of the processors. A plain semaphore was rejected, since a holder on a stalled disk would stop the path index. A lease expires after 25 ms.
Its effect on latency was not measured by itself.

## Rebuilds

**A surprise: the background limiter never slowed them.** It follows the latency of commits and syncs, and a storage node behind dedicated gateways observes neither, so it stayed at 256 MiB/s.
Bytes are also the wrong unit: a note of 256 bytes costs about 60 µs on three nodes. While the cluster is busy, a node's rebuilds may now cause a sixteenth of its processors' time.
By that limit, 60 million objects on 261 nodes with two cores take 2 minutes.

## On processes

Three voters, a gateway and six storage nodes with two processors each; 500,000 objects at 2,000/s. The machine's load average was 23 to 108 on 32 cores, so the times are weak evidence.
The later builds also had stripes and sliced bundles.

| | Before | After |
|---|---|---|
| Fetch messages per commit, one run of 150 s | 0.16 | 0.04 |
| Bytes to standbys per commit, the same run | 706 | 433 |
| Commit p99 in that run, ms | 175 | 2,286, with 5 failures. The cause was not isolated; seven later runs had 10 to 26 |
| Index lag p99 over 50 s in which a builder is killed | Over 10 s | 4.2 s with the comparison; 1.3 s with the next row |
| From the kill until the partition is current | | 8.0 s; 3.6 s with a failover after 2 s instead of 4, and the comparison at 8 times the background rate |
| Commit p99 in 8 s with `index drop`, relative to the preceding run | 1.8 and 2.7, with leases but no pacing | 0.7, 0.5 and 1.2 |

The aim of 25 µs per commit is missed. `BenchmarkFollow`, in which no move crosses partitions, took 33 µs in one run: half for the manifest's text, a third for the bindings and the rest for merges.
