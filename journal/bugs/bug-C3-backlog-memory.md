# C3: a backlog of large commits exhausted replicas and voters

A model-made test of the commit path found both cases. A node that had missed 400 commits of 6 MB died at nearly every start. While a
storage node was down, renames of a large tree killed a voter.

The first needs no restart. With only C1 and C2 fixed, 40 s of accepted copies killed a node in three of six workloads, because its replica
fell behind and loaded up to 96 commits at once.

## Causes

- A block of a replica was bounded by a count of commits. Batches are compressed, and a bundle's keys are prefix-compressed, so neither
  stored size says much about memory.
- A relay decompressed every batch of a page before it applied its limit.
- The feed's caches counted log entries and not their spans, which hold two whole keys for each written folder.

## Fix

`GetBundles` stops at a number of decompressed bytes, and fetches large bundles from one group at a time. A replica decodes and applies
parts of 4 MiB, by the decoded size in each bundle's header. A small bundle no longer retains its batch. Putting sizes into the log was
rejected, since old records lack them. A first version counted stored batches; a heap profile showed that they are compressed.

The feed charges spans and summaries to its caches. Past 2 MiB of spans in an entry, one span covers the rest of each record.

The same profiles showed up to 315 MB of index bindings for 90,000 keys. The limit of superseded generations, a fixed 256 MiB, is now at
most a sixteenth of the memory.

## Tests

`TestPartsOfABlockAreBoundedAndContiguous`, `TestBundleReadsStopAtTheirLimit`, `TestSpansCountTowardTheCacheLimits` and
`TestCoarseSpansAreBoundedAndCoverEveryKey` fail with the limits disabled. The reproduction scripts `catch-up-memory` and `feed-span-memory`
pass, with peaks of 465 and 361 MiB. The three workloads no longer kill a node.

## Cost

Large bundles are fetched with less parallelism. Replicas between the source and the destination of a very large move may fetch its bundle
needlessly. Neither was measured. On nodes below 4 GiB, later search pages may expire sooner under heavy writes.
