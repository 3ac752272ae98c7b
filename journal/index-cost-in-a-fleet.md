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
