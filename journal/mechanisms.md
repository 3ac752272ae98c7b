# Mechanisms and constants of release 0.5.0

[Architecture](../docs/architecture.md) is the overview. This entry has the steps and thresholds that a user does not need,
as they were in release 0.5.0. The code has the current values.

## Roles

| Role | State | Count |
|---|---|---|
| Voter | Raft log, conflict history, outcomes, cluster map, tokens | 2f+1 |
| Gateway | None that must survive | Every node. Clients prefer a few for commits, so that batches stay large; only the leader, if it is one of them and has spare processors and a fast link |
| Shard replica | Versioned map from key to descriptor for its key ranges; change journal | max(3, f+1) per shard |
| Blob holder | Append-only packs of chunks; a short-lived log of bundle batches | max(3, f+1) per group |
| Index builder | Disposable path, prefix and text [indexes](../docs/indexes.md) of a key range; a standby keeps a copy of their files | 1 per partition |
| Controller | None; it runs on the leader and proposes map changes | 1 |

## Terms

| Term | Meaning |
|---|---|
| Folder | A key's prefix through its last `/`. |
| Stripe, shard | A stripe is a small key range, cut between folders. A shard is a set of stripes with common replicas, and the unit of moves and repairs. |
| Version | A counter. The empty store is version 1, and each commit takes the next. It [jumps](../docs/backup.md#versions-of-another-history) at `cluster init`, at a restore and at a forced recovery. |
| Descriptor | The value of a key: size, SHA-256, content type, metadata, and chunk references or a small inline body. A move transfers the descriptor and touches no chunk. |
| Bundle | One transaction's keys and descriptors, and its principal. It has a slice for each stripe and index partition that it writes into. Its hash covers the range and digest of every slice, so a reader can verify a part. |
| Record | What the log holds for a transaction: id, snapshot, read keys and ranges, write keys and the bundle's hash. |
| Log time | A clock that only leaders advance, by bounded increments in log entries. All windows use it, so neither a stepped wall clock nor an outage expires anything. |
| Commit time | The Unix time of a log entry: the leader's if a majority of the voters confirms it, and otherwise theirs. It never decreases. |
| Watermarks | Floors that the certifier derives from the log: for conflicts, reads, outcomes, the feed, bundles, upload leases and journals. |

## A commit

1. The gateway resolves moves and copies at the snapshot, and adds their sources and destinations to the read set.
   If the replicas are other nodes, it takes the sources from descriptors that a replica sealed in the transaction's [turn](../docs/commit.md#contention), and
   checks during step 3 that the destinations are absent.
2. It stores new bodies as chunks. A body stays inline if it has at most 64 bytes, or at most 32 KiB when the
   transaction also read its key (a manifest), up to 256 KiB per transaction.
3. It joins the bundle to a batch, writes the batch to a blob group and waits for f+1 synced copies. With f+2 or more dedicated
   gateways, that group has a spare member. A lone commit leaves at once; under load, commits share batches. Each slice is also
   pushed, unsynced, toward its replicas and index builders: through their voters, or through other gateways once that would overload the voters.
4. It proposes the records that are ready. Each names its batch, so one that had to wait joins a later proposal. The leader merges
   the proposals of all gateways into shared log entries. It refuses a record that arrives over 4.8 s after the change time of its
   objects; a large commit then gets a new one.
5. Every voter certifies the entry. A transaction aborts if a key that it read, or a key in a range that it read, was
   written after its snapshot. The outcome is stored under the transaction's id, and the gateway returns it.

A busy leader of five or more voters sends entries to half of its followers, which forward them to the others.

Certification is serial, so large records do most of their work beside it. The leader checks a record of over 64 reads before it
proposes it, and voters check it only against the commits since then. Over 2,048 writes enter the conflict history in the background.

HTTP and S3 writes depend on their key, so that a late one aborts. Those of one kind that queue for one key form a write group:
consecutive records of one entry, of which each commits if the previous one has.

A listing with a delimiter depends on its direct children, on the gaps between its child prefixes, and on one witness
key under each child prefix, [which must still exist](listing-witnesses.md). Writes deeper in an existing subtree do not conflict with it.

With f = 1, two of the three syncs decide steps 3 and 4. So while batches are less than 5 ms apart, one holder and one
voter defer their syncs, and cover 5 ms of batches with each. Their acknowledgements count like any other. If one of
them completes a quorum, the member that it overtook defers from then on, so a stalled node delays commits by about 5 ms, once.

## A read

A fresh snapshot comes from a Raft read round that began after the request arrived; waiting requests share it.
The gateway then asks any replica of the shard, its own first. A replica answers at V once it has applied every commit
through V in that range. A voter pushes those commits and their slices to each node in one stream of frames. The replica checks the
hashes, and fetches what a frame lacks from a voter or a holder. Its change journal is its only write-ahead log, and is synced off the commit path.
Frames are spaced unless a read or a turn waits, or the node has all keys and gets transactions. Once 128 reads wait for it, the next of
them for over 250 ms, it refuses further ones with `overloaded`. While commits arrive, reads of its stored journal get 1/24 of each core.

Old versions are written as they arise while they take less than 32 MiB, or grow by less than 16 MiB/s. Otherwise they stay in memory, and are written only
when they exceed their budget or the disk's unreserved space, or are 150 s old. On a full disk only the budget applies. A checkpoint then writes the latest
versions, and takes effect when the read window has passed it. After a restart, the replay of the journal rebuilds the old ones.

The leader tells the commit gateways which folders each log entry wrote. A gateway uses that to read a folder at the version of its last
write, and to answer repeated reads of an unchanged folder from a cache of at most 64 MiB. A second cache of that size holds
popular bodies, and a third of half that size holds partly read chunks. Concurrent misses share one load. Over a slow network, connections space their writes so that reads share packets.

The first read of a folder transaction goes to a replica, which answers at the version that it has applied. Meanwhile a commit
gateway takes the snapshot, in one call for many transactions. The answer stands if nothing under its folders was written between
the two versions. Otherwise the replica reads again, at a snapshot of its own.
Dedicated gateways divide the storage nodes among them, and other reads go to the owner of their folder's home. The excess of a hot folder rotates over all gateways.

## Hot folders

Turns and range leases order contending transactions beforehand. Both are advisory: a lost one costs a retry.

**Turns** serve first attempts. Each folder has a home among its replicas.

- If the first read of `Transact` lists a whole folder, the home answers once it has applied the previous holder's commit and the commits in flight.
- A commit registers at the homes of the folders that it writes into. The leader briefly holds it for the commits of their holders.
- A transaction whose turn would come after its deadline gets `overloaded`. A folder that its holders only read gives no turns.

**Range leases** serve a transaction that has lost a conflict. They wait in one queue at the leader, which appends no other record that writes into a held lease.

- A lease covers what the lost attempt read and wrote. A recursive write without a snapshot takes one at once.
- The client or gateway renews it while the transaction runs. It ends with the commit, after a missed renewal, or after 30 s.
- A blocked write joins the same queue, and goes before the next slow transaction. After a long lease, other writers get an eighth of its time.
- The Go client waits for as long as its context allows. Another `Commit` gets `overloaded` after 2 s, and keeps its position if it is resent at once with its id.
- Writers that wait for the same keys without reading them are granted together, and may replace each other's writes.

## Reclamation

| Data | Kept until |
|---|---|
| Log entries | They have left the conflict window, and every shard is durable past them on f+1 replicas |
| Bundles | No record can still name them, and the same |
| Old versions | The read window has passed and no pin covers them |
| [History](../docs/history.md) rows: one for each write under a retention, with the replaced descriptor, in sorted runs of the shard store | No retention needs them or they are purged, and every revert that may have read them is below the read floor |
| Outcomes of generated ids | The outcome retention has passed. Those of other ids are permanent |
| Change journals | The journal retention has passed, or they reach 4 GiB or an eighth of the disk; and the store's checkpoint covers them. A deferred checkpoint may retain twice that size |
| Chunks | The leases of the uploads that began in their second have ended, and no retained or pinned version references them |
| Blob groups | The cluster no longer needs them, and they have been sealed and are empty on every member |
| A former member's copy of a blob group | A write quorum of the members has confirmed each of its items |
| Space in the shard store | Two thirds of a file are garbage; 15%, with less than twice the [reserve](#disks) free; 3%, on a full disk |
| Space in packs | A third of the pack is garbage; a tenth, two read windows after the last sweep; 3%, on a nearly full disk |

Only voters hold the pins. Other nodes receive a summary of at most 256 ranges, which may also cover the keys between pins.

A replica that lags by more than 1,000,000 commits, or by the read window while its disk is stalled, stops holding the log back, and copies its ranges from a peer at four times
the background rate.

The leader collects chunks in cycles. A cycle takes a version and the expired upload leases from one log position, and pins that
version. One replica of each shard lists the chunks of every version that it retains through it. Each blob group's lists
are then merged on one node, which has the group's holders delete the rest. A cycle that misses a shard deletes nothing.

Gateways report uploads, deletes and overwrites, and a cycle runs when a floor passes such a report, or a pin that
kept garbage ends. Moves cause no scan. Nor do rewrites of inline bodies, up to 50 a second at a gateway; more cause one in four read windows. Cycles are at least a quarter of the read window
apart, and one runs every 6 hours regardless. A scanning node needs 16 bytes of memory for each chunk that it finds.

## Disks

All of a node's file I/O passes through `internal/storage/disk`.

| State | Behavior |
|---|---|
| Less than the reserve is free (a tenth, at most 1 GiB), after the unwritten pages of the shard store | The node takes no chunks. If most voters, or most replicas of a written shard, are in this state, only deletes commit, with the marker of an S3 bucket that they empty; other writes get `no_space` |
| The same, for the shard store | Deletes and small puts copy no page: the directory stores a patch of it, and old versions refer to the stored page. Checkpoints compact as many files as fit, and each frees the space for the next |
| Less than half of the reserve would stay free | The node takes no bundle batch that puts over 4 KiB. The copy of a range pauses, and after 35 s drops its unfinished part. Index files of over 64 KiB are not written, so an index continues in memory up to its budget. Its retries do not take a disk below the reserve |
| Three copies of the deleted keys, and a margin, would not fit | The node takes no bundle batch of over 4 KiB of deletes |
| Less than about half of the reserve, at most 128 MiB, is free with the ballast | The shard store keeps dirty pages and old versions in memory. The replica applies no puts above three times the budget of pages, and nothing above twice that of old versions, until they expire. In a full minority it applies at most 1 MiB of further puts. After 10 s of that, the disk counts as stalled |
| Nearly nothing is free | The node shrinks its `ballast` file (8 to 64 MiB) as writes need the space, so that deletes and compaction work even if another program filled the disk |
| Less than 2 MiB is free, with the ballast | The node takes no bundles, and a majority of such nodes refuses deletes too |
| A write finds no space | It waits, so the disk counts as stalled. A checkpoint retries each second, and old versions expire meanwhile |
| Full, and the log has dropped commits that the replica could not store | The replica empties its store once peers have all of it, and copies its ranges again |
| Stalled | After 0.5 s the node's gateway reads from other nodes, also for the reads that were waiting, and routes by maps that it has not yet stored. After 2 s a leader hands over. Writers avoid it at once |
| A sync fails | The node writes nothing more, and stops. Its next start rewrites each log above the last proven sync. Only for an index file the node continues, and writes that file again |
| A file is damaged or unreadable | The node logs an error and copies the data from peers. It keeps the data, and reads it again, until another copy is known. A blob file that returns EIO and hides item ids stays until a collection, or the bundle floor, shows that the node lacks nothing. A voter restarts in place and recovers from the leader. Without one, it takes damaged entries or a checkpoint from any voter. It keeps two copies of its log's metadata and segment headers. A replica also copies the retained journal entries that it lacks |

After each sync, a log writes its synced length into the segment's header, so damage to its last records differs from a torn tail.
The next sync makes that header durable. The bundle and Raft logs do so every 256 KiB, and meanwhile write the length to an unsynced file.
A sole copy (f = 0) syncs it before it acknowledges. A voter syncs a copy of each small batch to a second file,
concurrently with its log. For any other batch it syncs the last entry's position there afterward.

On a busy node that holds all keys and is not their sole copy, the change journal refers to the bundle log instead of repeating it.
Those segments stay as `blob/batches/*.pinned`, count toward the journal's size, and are repaired like the journal.

While a node serves commits, it writes chunks to the device 256 KiB at a time, so that log syncs wait for little of them.

A small commit gets its answer within 4.8 s. Any other fails with `unavailable` unless it is ready for the log within a minute. Background work runs at 8 to 256 MiB/s. Its rate halves every 200 ms while
commits or syncs take 25% longer than they do without it.

## Admission queues

| Queue | Holds | Capacity |
|---|---|---|
| `request_bytes` | Calls, at 16 KiB or more each | A quarter of the memory, from 64 MiB to 4 GiB |
| `transfer_bytes` | Bodies of `/v1/objects` and `/v1/uploads` | A tenth, within the same bounds: about 20 large downloads per flow and GiB |
| `search_bytes` | Text queries, at 67 to 256 bytes per object in scope | A quarter; half of that for one query |
| `turn_call_bytes` | Calls that wait for a [turn](../docs/commit.md#contention) | An eighth; further ones run without one |
| `request_slots`, `remote_read_slots`, `turn_slots`, `lease_slots` | Recent reads, commits, turns and lease changes | Fixed; 64 turns for each processor |
| `commit_operations` | Reads and writes of commits | 131,072 |
| `large_page_slots`, `codec_slots` | Large listings; large or compressed messages | Half of the processors per flow |
| `search_workers` | Evaluations | A quarter of the processors per flow, at least 2 |

## Memory budgets

| Use | Bound | Past it |
|---|---|---|
| Applying one commit | A quarter of the smallest storage node's memory: 16 MB of keys and descriptors for 512 MiB. For a voter without storage, only keys count | `too_large`, with the node's id |
| [Index keys](../docs/indexes.md#memory) | Half; a quarter if the heap is full | `index_unavailable` |
| Conflict history (`quire_certifier_history_bytes`) | A sixth of the smallest voter's, at least 32 MiB | Snapshots get `snapshot_too_old` sooner |
| Descriptor cache; old versions | A sixteenth each, at most 8 GiB | They go to disk |
| Writes that wait for a slow disk | A sixteenth | Other nodes take them, and indexing pauses |
| Messages between nodes | A share for each traffic class | They wait or are refused |
| Journal replay on a full disk | Half | The node stops until it has more space or memory |

A smaller node that joins later may have to apply larger commits, one at a time. Unless `GOMEMLIMIT` is set, a node collects garbage to keep its heap within nine sixteenths.

## Partitions and generations

The key space is divided into **partitions**. Each has a **builder**, which follows the commits and answers queries, and a **standby** on another host, which copies its files.
The builder publishes immutable path and text **generations**, each exact at every version from `from` through `through`. Path generations never wait for text.

- A move or copy inside a partition tokenizes nothing, unless it replaces the content type.
- A body that is not indexed yet delays only the text searches whose scope holds it. Slow bodies queue by top-level prefix, and no prefix takes all workers.
  Beyond 256 such prefixes in a partition, further ones share queues.
- An unreadable body is retried until it is readable, overwritten or deleted. Answers for its scope are older or refused meanwhile, never partial.
- After a `cluster remove --accept-data-loss` that may lose bodies, all indexes are rebuilt. A lost body counts as `damaged` until its key is overwritten,
  and later pages of an affected search get `snapshot_too_old`. A search whose scope overlaps a lost shard gets `index_unavailable`.

## Splits, merges and moves

A partition splits above `--max-index-partition-objects`, or earlier for balance, and small ones merge. A top-level prefix with up to a quarter of that size is not split for balance.
The old partition answers until its successors, which have new ids, have caught up. The partitions of a node that has exited or is down go to their standbys, and refuse queries until loaded.

## Index files

`DATA_DIRECTORY/index/dropD-partitionP-lineageL/` holds one generation. After a drop, `index/*.discarded` files shrink gradually.

| File | Content |
|---|---|
| `MANIFEST` | Range, version, and each file's size and CRC-32C |
| `*.bindings` | Keys with their attributes and document ids |
| `*.content` | Content ids (SHA-256 and charset) with document ids |
| `*.segment` | Inverted index of some documents |

Any of them may be deleted at any time: the builder replaces missing and damaged files. If it cannot write, it continues in memory,
and the text generation stops at 288 MiB of unwritten segments.

## Index recovery

Each partition takes the first path that works.

| `last_recovery` | When | Work |
|---|---|---|
| `journal` | Its files are intact | Read the change journal from their version |
| `standby` | They are not, or the builder is new | Copy them from another node first |
| `comparison` | The journal has a gap or is longer than a scan, or the range has grown | Scan the keys, and tokenize unknown content |
| `rebuild` | There is no generation | Scan the keys, and tokenize everything |

A scan converges even if it outlasts the journal retention. A restart repeats an unfinished scan, but keeps persisted tokenizing. Both share the node's background rate limit.
While the cluster is busy, a rebuild indexes up to 1,000 objects a second for each core.
After about 3.2 billion bodies, a partition rebuilds itself online.

## Connections

| Limit | Beyond it |
|---|---|
| Without a credential: 25% of the open-file limit, or 3% once connections take 70% | The oldest is closed |
| One token: 8/9 of what others leave of 70% | `overloaded` |
| All connections: 75%; 80% | New clients get `unavailable`; every new connection is closed |
| A receiver takes 32 KiB a minute | A slower HTTP response ends |
| Unread HTTP/2 responses: 1/8 of the memory, or 1/32 without a credential; four times that in a burst | The largest holder is closed |
| 4,096 calls on one HTTP/2 connection | Use another |

## Causes of a partial text

| Format | Causes of `partial` |
|---|---|
| Any | Undecodable bytes or U+FFFD; mixed encodings; an undeclared encoding other than UTF-8 |
| Office, OpenDocument, RTF | Any text that is not read: an unknown part or element, an OLE object, a WMF or EMF picture with text, non-English month names, a fraction or scientific format |
| PDF | A scanned page; a word without Unicode values; text in a stamp, button or signature; Arabic or Hebrew vowel marks; an attachment; an XFA form; damage |
| HTML | A frame with `srcdoc` |
| Mail | A damaged or encrypted part; an attachment that is an archive or not `indexed` |

## The scheduler trace

On a Linux machine that has been up for 25 days, a node logs a plain `SCHED` line at its start and every 25 days; see `internal/base/scheduler`.

## Detection of old images

An old disk image may name voters that have since changed. So a voter that finds no leader after a start does not vote until:

- every voter in the newest log and the newest cluster map that it finds has answered, unless it is [dormant or lost](../docs/operations.md#no-leader);
- every seed (`--join`) that its map does not know as a present or removed member has answered. A sole voter also waits
  for the seeds that are members, unless they are draining. Up to two seeds that it listed under a leader before they joined are exempt,
  if all of three or more voters answer;
- it has tried its other seeds once, and has listened for 1 s. A leader dials each absent member within that time, unless over 16 are down.

An old image goes undetected only if all of these hold:

1. Every voter that the image names is on an old image, or missed all later changes of the voters.
   For an image of a one-node or two-node cluster, that is the node alone.
2. No seed for which those voters wait has a newer map. That is so if they have no seeds. A sole voter must have one
   before its cluster [grows](../docs/operations.md#adding-nodes).
3. No other node with a newer map reaches them in that second: the network is partitioned, the other nodes are down, or
   the cluster has removed them.
4. The client has not seen the later voters. Go clients and S3 gateways learn of them within a minute; other callers can send [`Quire-Lineage`](../docs/http.md).

To rule it out, list the current voters in every node's `--join`, at addresses that no removed member had, and list a new node only once it has joined. Otherwise those
voters elect a leader, which serves old data and accepts commits. At its first contact with a node of the original history,
each node that followed this leader stops, and [refuses to start](../docs/operations.md#a-node-has-diverged). Their commits are not
merged. A single node that has changed nothing [moves its files aside](../docs/operations.md#dropped-commits) and joins as a new member instead. That check covers the last 64 restarts without a leader of each history. If both histories began with a restart on the
same map, the one that has admitted fewer nodes stops, and then the one with the lower map epoch.

A revert to a machine snapshot that includes memory looks like a suspend. A node detects it if its monotonic clock or its
wall clock has advanced by over 5 s when it resumes. Its voter then recovers, and its blob holder compares every group again.
If the clocks are restored too, the voter finds them behind another voter's before it votes or acknowledges, and the blob holder
catches up at its next comparison, within 3 minutes. A revert by less than 6 s can go undetected, and the voter may then forget a commit
that only it and a failed leader had.

## Further thresholds

| Subject | Rule |
|---|---|
| Fencing by `cluster recover` | A node serves a stated version only within 5 s, by both its monotonic and its wall clock, of reaching a majority of the voters. The recovery waits that long |
| Large transactions | The leader decides one at a time of those with over 2,048 reads or writes, or writes to over 4,096 folders. Each waits up to 1 s, and then gets `overloaded` |
| Reads that wait for a lagging replica | At most 128, once the next has waited for 250 ms; then `overloaded` |
| Pins | Those of HTTP downloads, indexing and collection have no limit |
| Change journal | A moved or repaired replica copies up to half of its size limit. Within the retention, `journal_truncated` needs every replica to report it, for its byte limit or because no member has the changes |
| Commit deadlines | A small commit gets its answer within 4.8 s. Any other gets `unavailable` unless it is ready for the log within a minute |
| Zones | With two zones, no write is only in the smaller while the other has a storage node up. With more, if only two have storage nodes up and the single one of either falls silent, commits wait for about 3 s |
| Slow nodes | A mark takes about 2 s, or up to 20 s if two others were as slow in the last minute. Marked and down nodes are at most half of the voters, commit gateways or a shard's replicas |
| Search pages | Each page leases its version for 60 s. Leases end early once they hold 256 MiB plus the size of the node's path indexes |
| Restoring a searched version | One partition gets 5 s, 64 MiB to tokenize, and keys of an eighth of the memory; then `snapshot_too_old`, or `index_unavailable` while its bodies are being indexed. A node runs 2 such restores |
| Index builders | While the cluster is busy, a rebuild indexes up to 1,000 objects a second per core. One that cannot write continues in memory, up to 288 MiB of text index |
| Tokenizer | Words split about every 64 KiB, and a phrase across that boundary is not highlighted. A word of over 128 bytes is abbreviated so that it matches only itself |
| Extraction | Alternative readings, such as a second encoding, get 64 MiB more; then the file is `partial`. All number formats may take 1 MiB. A PDF gets 10 billion loop iterations, and 1 GiB to decrypt |
| Node connections | A node closes those that read under 32 KiB a minute, or whose unread responses exceed an eighth of its memory. An HTTP/2 connection carries 4,096 calls |
| S3 connections | 12 per MiB of `--buffer-mib`, at least 3,276, and at most 80% of the open-file limit |
| S3 dates | The last 6 s before a restored backup count as shared, provided that the backup host's clock was within a second of the voters' |
| Watches | One poll waits at most 30 s. A node without a quorum answers `unavailable` within 5 s. Resuming is cheapest for a prefix that ends with a slash or colon |
