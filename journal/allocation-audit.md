# Allocations that grow with input or stored data

A model-made audit of one node, by reading and by runs under a watchdog on the resident size. It is not exhaustive, and omits the S3 gateway, extraction, the HTTP and gRPC codecs,
the Go client, statistics and the token registry. M is the node's memory. [Admission and memory](../docs/admission.md) lists the budgets of public requests and caches.

## Bounded since the audit

| Allocation | Before | Now |
|---|---|---|
| Unwritten chunks, bundles, exports, index files, marks, outcomes and partition hits for other nodes | The sum of all callers' budgets | [M/8 for each lane](bugs/bug-memory-1-unwritten-peer-responses.md) |
| The encoded page of a forwarded watch | The same | That budget, before the copy |
| Batches of up to 64 MiB that a holder reads | 16 or more at once, each with a copy | M/8, or one batch |
| Such batches that a replica or a repair fetches | One for each hedge, group and commit of a page | [M/8, or one batch](bugs/bug-C7-unbounded-memory.md) |
| Commits that await the journal, or are fetched ahead | 64 MiB, and four parts | At most M/32, and one part for each 512 MiB |
| The hits that a search collects from its partitions | Partitions x limit x key size, uncharged | [Two pages](bugs/bug-storage-3-search-charged-for-every-partition.md) of `request_bytes` |
| The replay of the journal, when another program takes the space that a start frees | Every page since the last checkpoint: 759 of 512 MiB | An error at M/2, with a peak of 450 MiB; `TestReplayOnAFullDiskStopsBeforeItExceedsTheMemory`. Such a node now stays down until it has space or memory |
| The bundles of unwritten feed pages | 4 MiB for each poll | The lane's budget, or they are omitted; `TestUnwrittenPagesOmitTheBundlesBeyondTheBudget` |
| Encoded bulk requests to one node | 128 MiB, also of abandoned calls | 8 MiB; `TestBulkRequestsWaitUnencodedForAPausedPeer` |
| Blob writes that continue after their quorum | 80 MiB for each slow holder | M/6 and M/16, then about 5 MiB for each; `TestStragglersOfAllMembersShareABudget` |

The limit on the replay refused none of three restarts of a sole node of 512 MiB with 1 to 20 MiB free: after puts up to `no_space`, after 350 MB of overwrites, and beside a program that kept filling the disk.

No run exceeded a limit through the last three rows. Uploads beside paused or slow holders took 307 to 318 of 512 MiB before the change.

## Still without a bound relative to M

| Allocation | Grows with |
|---|---|
| The shard store's directory, patches of deletes and history shortcuts | Stored data: about 320 bytes and a key for each page of 8 KiB. `TestDirectoryMemoryMatchesTheManual` measures the figures in [Sizing](../docs/operations.md#sizing) |
| The marks of a collection | Stored chunks: 16 bytes each, and by calculation up to 60 with spare capacity and the merge |
| Queued requests to other nodes | The peers that are slow at once: [beyond M/32 for each lane](bugs/bug-queued-requests-exceed-memory.md), up to 2 MiB and one request each. A silent peer's connection closes after 3 s |

## Fixed bounds

| Allocation | Bound |
|---|---|
| Decoded journal blocks | A quarter of the processors, at least 2, each up to one transaction |
| Raft | 128 MiB of backlog and for each `Ready`, 32 MiB of log cache, and 16 MiB in flight |
| A decoded record | 256 MiB; gateways apply the smallest voter's limit |
| The index builder | Segments of 96 to 288 MiB, 64 MiB for the tokenizer, 32 MiB of spool, and 64 MiB for a restore. 400 MB of distinct words took 419 of 512 MiB |
| Snippets | 32 readers, with a chunk and a head each |
| Writes skipped beside damaged pages | 64 MiB |
| The blob index, the batch cache, large history blocks, collector hints | 32, 16, 32 and 16 MiB |
| Prefix locks and barriers | [32 MiB](bugs/bug-locks-1-shares-of-principals.md) |
| Pins | 500,000, then 1,024 for each token |

The bounds add up to more than 512 MiB. No combination of these loads was run.
