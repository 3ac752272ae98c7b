# Journal

One file for each design decision: the problem, the options with their numbers, what failed, and the choice.
Figures here are history, taken at the commit that added them. The current ones are in
[docs/performance.md](../docs/performance.md). Start with [research.md](research.md) and [baseline.md](baseline.md).

## Overview

- [Research: consensus-ordered optimistic certification](research.md)
- [Baseline](baseline.md)
- [Roofline of the folder transaction](roofline.md)
- [300 nodes and 60 million objects](fleet.md)
- [PostgreSQL and etcd as peers](peers.md)
- [The benchmark's generator](workload.md)
- [Measuring on separate machines, and where a commit's packets go](measuring-clusters.md)

## Commit path

- [Batching, gateways and processors on one machine](batching.md)
- [Sequential round trips on separate machines](round-trips.md)
- [The folder transaction on separate machines: turns at a replica](home-replica.md)
- [Bundles travel with the feed](feed-relay.md)
- [When a hot tenant saturates its replicas](hot-replicas.md)
- [One client's latency](commit-latency.md)
- [The third sync](deferred-syncs.md)
- [Hot folders: a turn before the first snapshot](hot-folders.md)
- [Overload and hot folders](overload.md)
- [One admission mechanism](admission.md)
- [Manifests inline or by reference](inline-limits.md)

## Log and certifier

- [Consensus: threads, log and snapshots](consensus.md)
- [Voter recovery](voter-recovery.md)
- [A voter that stayed behind](voter-catch-up.md)
- [Disk images from before a membership change](old-configurations.md)
- [Suspends and machine snapshots](suspend.md)
- [Conflict history](conflict-history.md)
- [Large records in the serial stage](large-records.md)
- [Outcomes](outcomes.md)
- [Pins for 100,000 open snapshots](pins.md)
- [Certifier checkpoints](checkpoints.md)
- [The segmented log](wal-format.md)

## Shards and reads

- [Shard store and change journal](shard-store.md)
- [Page store](page-store.md)
- [History that is never written](deferred-checkpoints.md)
- [The time that a returning node needs](restart-time.md)
- [Range transfer](range-transfer.md)
- [Reads through a gateway, or directly from replicas](direct-reads.md)

## Blobs

- [Writing chunks and bundle batches](blob-write-path.md)
- [Bulk writes beside commits](bulk-writes.md)
- [Uploads as unary calls](uploads.md)
- [Repair and collection of blobs](blob-healing.md)
- [Repair from nodes that may have lost data](repair-sources.md)
- [Ordering garbage collection against commits](leases.md)
- [Collecting chunks](garbage-collection.md)

## Indexes and search

- [Index builder](index-builder.md)
- [Index tuning: CPU per commit and partition churn](index-tuning.md)
- [The path index: a copy-on-write tree of slotted pages](path-index.md)
- [Text segments and query evaluation](text-segments.md)
- [Tokenizer](tokenizer.md)
- [Extracting the text of documents](document-extraction.md)
- [Slow bodies and other tenants](deferred-documents.md)
- [Words as people type them, and file names](typed-words.md)
- [Search queries: one version across partitions and pages](search-queries.md)
- [Search limits that ignore other tenants](scope-independence.md)

## Nodes and cluster

- [Placement and repair](placement.md)
- [Detecting a node that is slow but alive](slow-nodes.md)
- [Full, stalled and damaged disks](disk-faults.md)
- [Failed syncs and unreadable sectors](device-errors.md)
- [RPC transport](transport.md)
- [The Go heap](heap.md)
- [Access control and plain HTTP](access-control.md)

## Clients and tools

- [Client failover: hedge on silence, avoid on comparison](client-failover.md)
- [Client overlay: materialized by the first read after a write](client-overlay.md)
- [Client costs: decoding listings and buffering streams](client-costs.md)
- [Import and export](cli-import-export.md)
- [Backup format and resumption](backup.md)
- [What a backup update may delete](backup-retention.md)
- [Versions of another history](version-gaps.md)
- [Transaction ids across restores and token changes](ids-across-restores.md)
- [A watch costs what its prefix writes](watch-cost.md)
- [S3 gateway](s3-gateway.md)
- [Validators that detect changes](validators.md)
- [Input that was accepted and ignored](ignored-input.md)
- [The console and its statistics](console.md)
- [Load and waiting time by tenant and folder](load-statistics.md)

## Checking

- [The history checker](history-checker.md)
- [Checking searches and watches](index-checking.md)
- [Wrong results that were only documented](documented-caveats.md)
- [Independent check of the promises](promise-check.md)
- [Reviews of changed tests and rules](test-reviews.md)
