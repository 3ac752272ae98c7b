# Journal

One file for each design decision and each [bug](#bugs): the problem, the options with their numbers, what failed, and the choice.
Figures and names of tests here are history, taken at the commit that added them. The current figures are in
[docs/performance.md](../docs/performance.md).

| To learn | Read, in this order |
|---|---|
| Why Quire has this design | [Research](research.md), [baseline](baseline.md), [limits that no fix removes](inherent-limits.md) |
| What bounds its speed | [Where the time goes](where-the-time-goes.md), [roofline](roofline.md), [peers](peers.md), [59 machines](slow-hops.md), [300 machines](full-cluster.md) |
| How it handles contention and overload | [Folder leases](folder-leases.md), [range leases](range-leases.md), [congestion collapse](congestion-collapse.md) |
| How it survives old and lost disks | [Voter recovery](voter-recovery.md), [old configurations](old-configurations.md), [lost voters](lost-voters.md) |
| Why a search equals a scan | [Index builder](index-builder.md), [search queries](search-queries.md) |
| How it is checked | [History checker](history-checker.md), [promise check](promise-check.md), [upgrade check](upgrade-check.md) |
- [Check of folder leases and absence checks](folder-lease-check.md)
- [Check of direct reads, the moved commit path and the download cache](commit-path-check.md)
- [Check of erasure coding, paged indexes, witnesses and direct reads](coding-and-paging-check.md)

## Overview

- [Research: consensus-ordered optimistic certification](research.md)
- [Limits that no fix removes](inherent-limits.md)
- [Mechanisms and constants of release 0.5.0](mechanisms.md)
- [Which test confirms which promise](test-coverage.md)
- [Measurements of the S3 gateway, text search and history](interface-measurements.md)
- [Baseline](baseline.md)
- [Tracing: the stages and nodes of one request](tracing.md)
- [Where the time goes, by stage, node and resource](where-the-time-goes.md)
- [Leads in backups that needed no change of the code](backup-leads.md)
- [Roofline of the folder transaction](roofline.md), and [that of the first releases](roofline-first-releases.md)
- [300 nodes and 60 million objects](fleet.md)
- [PostgreSQL and etcd as peers](peers.md)
- [The benchmark's generator](workload.md), and [its distributions and report fields](benchmark-reference.md)
- [Measuring on separate machines, and where a commit's packets go](measuring-clusters.md)

## Commit path

- [Batching, gateways and processors on one machine](batching.md)
- [Sequential round trips on separate machines](round-trips.md)
- [The folder transaction on separate machines: turns at a replica](home-replica.md)
- [From 12 to 96 storage nodes on one machine](scaling-on-one-machine.md)
- [Snapshots beside the read](parallel-snapshots.md)
- [Merged log entries](merged-entries.md)
- [Writers are ordered at the leader](arrival-order.md)
- [One gateway for a small cluster](primary-gateway.md)
- [A busy leader sends entries through followers](log-fan-out.md)
- [Snapshots through the fastest peers](fastest-peers.md)
- [The new commit path on 59 machines](medium-cluster.md)
- [Why a hop takes 10 ms, and 59 quiet machines](slow-hops.md)
- [Calls leave a gateway that is slow but answers](slow-gateways.md)
- [The new commit path on 300 machines](full-cluster.md)
- [Instruments for runs that cannot be repeated: shared folders, the floor and outages](cluster-instruments.md)
- [Why runs began with up to 30 s of high latency](slow-start.md)
- [Capacity of 0.5.0 on separate machines](release-clusters.md)
- 300 nodes [in release 0.6.0](full-size-0.6.0.md), [through outages and overloads](full-size-outages.md), and [with leases](full-size-leases.md)
- [A slow mark beside a lost zone](bugs/bug-slow-mark-beside-a-lost-zone.md)
- [Why congestion became collapse](congestion-collapse.md)
- [Homes move off congested nodes](home-penalties.md)
- Figures of release 0.2.0 on [one machine](figures-0.2.0.md) and on [300](fleet-figures-0.2.0.md)
- [A spare bundle holder](spare-bundle-holder.md)
- [Bundles travel with the feed](feed-relay.md)
- [One pushed stream for each node](feed-stream.md), [slices of bundles](bundle-slices.md), and [their relays on gateways](slice-relays.md)
- [The feed of a replica whose reader waits, and one way to distribute bundles](waiting-readers.md)
- [Costs of applying a commit](apply-costs.md)
- [A journal that refers to the bundle log](shared-bundles.md)
- [Disk bytes of a commit](disk-bytes.md)
- [When a hot tenant saturates its replicas](hot-replicas.md)
- [One client's latency](commit-latency.md)
- [The third sync](deferred-syncs.md)
- [Folder leases at the leader](folder-leases.md)
- [Layout of the commit path](commit-path-layout.md)
- [Absence at any replica](absence-checks.md)
- [One queue of range leases at the leader](range-leases.md)
- [Hot folders: a turn before the first snapshot](hot-folders.md)
- [Overload and hot folders](overload.md)
- [One admission mechanism](admission.md), and [admission by measured delay](admission-by-delay.md)
- [One hedging policy](one-hedger.md)
- [One admission mechanism](admission.md)
- [Retries of Python, TypeScript and S3 callers](retries-of-other-clients.md)
- [Turns and leases of Python, TypeScript and HTTP callers](turns-of-other-clients.md)
- [A listing depends on the existence of its witnesses](listing-witnesses.md)
- [Busy neighbors](neighbors.md)
- [What a small commit waits for beside bulk work](bulk-yielding.md)
- [Manifests inline or by reference](inline-limits.md)

## Log and certifier

- [Election timeouts that adapt](adaptive-elections.md)
- [Other work must not starve a voter: logging, leases, the feed and the disk monitor](voter-isolation.md)
- [Extensible fields, and the time and principal of a commit](extensible-formats.md)
- [Consensus: threads, log and snapshots](consensus.md)
- [Voter recovery](voter-recovery.md)
- [Recovery without lost voters](lost-voters.md)
- [Sessions: a restart on the same kernel beside a dead voter](voter-sessions.md)
- [Partial snapshots, sent by a follower](partial-voter-snapshots.md)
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
- [Catching up from the journals of peers](journal-catch-up.md)
- [Copying the current state first](current-state-first.md)
- [An erasure that ends when it is verified](verified-erasure.md)
- [Range transfer](range-transfer.md)
- [Reads through a gateway, or directly from replicas](direct-reads.md)
- [One read path: the gateway that owns the folder](read-owners.md)
- [Batches of reads, by storage node and by read round](read-batches.md)
- [The reads of `peak` beside the transactions](reads-beside-transactions.md)
- [Downloads over gRPC and JSON were compressed](interface-speeds.md)

## Blobs

- [Writing chunks and bundle batches](blob-write-path.md)
- [Bulk writes beside commits](bulk-writes.md)
- [Uploads as unary calls](uploads.md)
- [Resumable uploads](resumable-uploads.md)
- [Repair and collection of blobs](blob-healing.md)
- [One budget for background work](background-budget.md)
- [A blob holder starts without its older packs](lazy-start.md)
- [Collection in a large cluster](collection-at-scale.md)
- [Erasure coding](erasure-coding.md)
- [More blob groups for large nodes](blob-group-count.md)
- [Repair from nodes that may have lost data](repair-sources.md)
- [Ordering garbage collection against commits](leases.md)
- [Collecting chunks](garbage-collection.md)
- [Retained history](retained-history.md)
- [Read tickets: who may read below a purge](read-tickets.md)
- [Sorted runs for history](history-runs.md)
- [Fewer disk writes for history](history-writes.md)
- [A batched revert only creates keys](batched-revert.md)
- [Code for old programs](legacy-code.md)
- [The audit log](audit-log.md)
- [History in backups](history-backup.md)

## Indexes and search

- [Index builder](index-builder.md)
- [Index tuning: CPU per commit and partition churn](index-tuning.md)
- [What indexes cost a commit in a fleet](index-cost-in-a-fleet.md)
- [Replaced index pages and the memory limit](index-memory-pressure.md)
- [What grows before a billion objects](billion-on-one-machine.md)
- [Paging the indexes](index-paging.md)
- [Spreading a large tenant's index, and disks of unequal size](index-spreading.md)
- [The path index: a copy-on-write tree of slotted pages](path-index.md)
- [Text segments and query evaluation](text-segments.md)
- [Joined terms: every reading of a phrase, at a linear cost](joined-terms.md)
- [Tokenizer](tokenizer.md)
- [Extracting the text of documents](document-extraction.md)
- [`indexed` only if no text was left unread](extraction-coverage.md)
- [Slow bodies and other tenants](deferred-documents.md)
- [Words as people type them, and file names](typed-words.md)
- [Search queries: one version across partitions and pages](search-queries.md)
- [The cost of searching a large tenant](search-cost.md)
- [Tables for scopes that are searched often](search-tables.md)
- [Search limits that ignore other tenants](scope-independence.md)

## Nodes and cluster

- [The control plane's cost, the shared status, and a voter's own delay](control-plane-cost.md)
- [A lost zone is repaired in waves](zone-loss-pacing.md)
- [A cluster version, and rolling upgrades](cluster-version.md)
- [What SIGTERM hands over](graceful-shutdown.md)
- [Failover without waiting for the failure detector](failover.md)
- [A required member instead of a raised quorum](required-member.md)
- [Growth moves stored bytes](byte-balance.md)
- [Replacing the cluster key without downtime](key-rotation.md)
- [Placement and repair](placement.md)
- [Stripes: a tenant is spread before it is hot](stripes.md), and [what a bulk load costs on hundreds of nodes](control-traffic.md)
- [Detecting a node that is slow but alive](slow-nodes.md)
- [When every node is slow](uniform-slowness.md)
- [Failure scenarios on real processes](failure-scenarios.md)
- [Failures at real rates, on separate machines](failures-at-peak.md)
- [Full, stalled and damaged disks](disk-faults.md)
- [Failed syncs and unreadable sectors](device-errors.md)
- [RPC transport](transport.md)
- [The fixed cost of a message, a batch and an idle second](wake-ups.md)
- [What a storage node costs whatever its load](fixed-node-costs.md)
- [BBR and p99](congestion-control.md)
- [The Go heap](heap.md)
- [Allocations and their bounds](allocation-audit.md)
- [Access control and plain HTTP](access-control.md)
- [Tokens leave the cluster map](token-table.md)
- [Usage and quotas](quotas.md)
- [Search filters](search-filters.md)
- [The image and the StatefulSet](kubernetes.md)
- [Moves and deletes of any size](batched-trees.md)

## Clients and tools

- [Client failover: hedge on silence, avoid on comparison](client-failover.md)
- [Python and TypeScript clients: the Go client's safety, without its scheduling](other-language-clients.md)
- [Client overlay: materialized by the first read after a write](client-overlay.md)
- [Client costs: decoding listings and buffering streams](client-costs.md)
- [Import and export](cli-import-export.md)
- [Backup format and resumption](backup.md)
- [What a backup update may delete](backup-retention.md)
- [Continuous backup to S3, and the restore of one prefix](offsite-backup.md)
- [A hold instead of a backup's long pin](backup-holds.md)
- [Backups and restores over a long link](backup-speed.md)
- [Check of voter sessions, backup holds, purged names and spilled marks](session-and-hold-check.md)
- [The cache of downloads took the space that a restore needed](bugs/bug-download-cache-fills-tmpdir.md)
- [Versions of another history](version-gaps.md)
- [Transaction ids across restores and token changes](ids-across-restores.md)
- [A watch costs what its prefix writes](watch-cost.md)
- [S3 gateway](s3-gateway.md)
- [The S3 gateway on net/http](s3-on-net-http.md) (W12, SEC9)
- [S3 versioning on retained history, and CORS](s3-versioning.md)
- [Validators that detect changes](validators.md)
- [Input that was accepted and ignored](ignored-input.md)
- [The console and its statistics](console.md)
- [Load and waiting time by tenant and folder](load-statistics.md)
- [What the manual leaves out](manual-scope.md)

## Checking

- [The history checker](history-checker.md)
- [Checking searches and watches](index-checking.md)
- [Wrong results that were only documented](documented-caveats.md)
- [Independent check of the promises](promise-check.md)
- [The second record checker is part of the project](record-checker.md)
- [Check of release 0.5.0 against its promises](release-check.md)
- [Reviews of changed tests and rules](test-reviews.md)
- [An attempt to lose a byte in the storage changes of 0.7.0](storage-trial.md)
- [Upgrades from the real binaries of each release](upgrade-check.md)

## Bugs

- [The scenario `slow-network` cut its node off from the generator](bugs/bug-bench-delay-dropped-packets.md)
A prefix gives the class: CI for an unreliable check, L for a loss, W for a wrong answer, C for a crash, SEC for security, H for a hang, and O for another broken promise.

- [A node that lost large packets was ready and healthy](bugs/bug-D1-mtu-mismatch.md)
- [Resumed watches stopped all commits](bugs/bug-resumed-watches-stall-commits.md)
- [After a slow period, transactions without commits ran at 50 a second](bugs/bug-limit-never-recovers-without-commits.md)
- [One tenant's abandoned HTTP writes lowered the limit of all](bugs/bug-abandoned-uploads-lower-the-limit.md)
- [An interrupted fallocate counted as a failure](bugs/bug-interrupted-fallocate.md)
- [A stalled disk blocked the copies that replace it](bugs/bug-staged-import-waits-for-a-stalled-source.md)
- [A purge left the torn tail of a pack on disk](bugs/bug-purge-keeps-torn-tail.md)
- [One damaged old value kept a replica from supplying any range](bugs/bug-staged-import-reads-unrelated-damage.md)
- CI1: [A turn was granted at an expired version](bugs/bug-CI1-turn-at-expired-version.md)
- CI2: [A test counted a resent feed page as a second delivery](bugs/bug-CI2-bundle-counted-twice.md)
- CI3: [A test demanded no abort on cold connections](bugs/bug-CI3-abort-on-cold-connections.md)
- CI4: [The reference store kept a dead version](bugs/bug-CI4-dead-version-in-reference-store.md)
- CI5: [The race detector crashed on simulated timers](bugs/bug-CI5-race-detector-crash.md)
- CI6: [The fault tests nearly reached the default timeout](bugs/bug-CI6-test-timeout.md)
- L1: [A removal of the leader ended the quorum](bugs/bug-L1-removal-ends-quorum.md)
- L2: [A join retired a running member](bugs/bug-L2-join-retires-running-member.md)
- L3: [A move completed onto a removed node](bugs/bug-L3-move-onto-removed-node.md)
- L4: [A removal or a late drain lowered the fault tolerance](bugs/bug-L4-tolerance-falls-silently.md)
- L5: [Blob groups of a small cluster ignored hosts and zones](bugs/bug-L5-groups-ignore-hosts.md)
- L6: [Repair moved a majority of the votes to one host](bugs/bug-L6-votes-move-to-one-host.md)
- L7: [A commit was acknowledged with every copy on one host](bugs/bug-L7-commit-on-one-host.md)
- L8: [A cluster on too few hosts reported its stated fault tolerance](bugs/bug-L8-too-few-hosts.md)
- L9: [The status was healthy while copies shared a host](bugs/bug-L9-healthy-before-spread.md)
- L10: [`tolerated_failures` counted nodes that could not stand in](bugs/bug-L10-tolerated-failures-overstated.md)
- L11: [A transient read error deleted intact data](bugs/bug-L11-read-errors-delete-data.md)
- L12: [Damage to the last synced record passed for a torn tail](bugs/bug-L12-damaged-last-record.md)
- L13: [Commits without an id were guarded only in part](bugs/bug-L13-commits-without-an-id.md)
- L13: [A late blind write with an idempotency key undid a newer put](bugs/bug-L13-idempotent-blind-write.md)
- L13: [The late recursive copy of a killed `quire txn` undid a newer put](bugs/bug-L13-late-recursive-txn.md)
- L13: [A late request undid a newer acknowledged write](bugs/bug-L13-late-write.md)
- L13: [After one pause, a node refused the puts of a hot key indefinitely](bugs/bug-L13-pause-collapses-a-hot-key.md)
- L13: [A paused gateway committed abandoned writes](bugs/bug-L13-paused-gateway.md)
- L13: [A slow body hid a stall, and paced uploads were refused](bugs/bug-L13-slow-body-after-a-stall.md)
- L13: [A slow commit was refused for a write that preceded it](bugs/bug-L13-slow-commit-after-an-earlier-write.md)
- L13: [A put with a stalled body undid a token's delete of a partial name](bugs/bug-L13-stalled-body-and-partial-name.md)
- L13: [The guard against late writes missed stalls, and refused valid writes](bugs/bug-L13-stalls-and-false-refusals.md)
- L13: [Late writes at a starting node, and in the body of a commit](bugs/bug-L13-startup-and-commit-body.md)
- L13: [A late import replaced a file that the next import had found unchanged](bugs/bug-L13-unchanged-import.md)
- L14: [A backup update destroyed versions that it was not told to remove](bugs/bug-L14-backup-destroys-versions.md)
- L15: [Input was accepted and ignored](bugs/bug-L15-ignored-input.md)
- L15: [An S3 put without a length emptied its object, and trailers were applied unsigned](bugs/bug-L15-s3-length-and-trailer.md)
- L16: [A random schedule of old images once lost bodies](bugs/bug-L16-lost-bodies-in-random-images.md)
- L17: [An interrupted recovery shut out the voter with the newest commit](bugs/bug-L17-interrupted-recovery.md)
- L18: [A recovery stopped the only holders of data that it had retained](bugs/bug-L18-recovery-fences-holders.md)
- L19: [An image of a sole voter led a second cluster](bugs/bug-L19-seedless-image-forks.md)
- L20: [An emptied disk and an old image lost a commit](bugs/bug-L20-empty-disk-and-old-image.md)
- L20: [A damaged tail marker passed for a torn write](bugs/bug-L20-damaged-tail-marker.md)
- L26: [Configuration changes outside the Raft library's contract](bugs/bug-L26-unlogged-configuration-changes.md)
- L21: [Three gaps in the voter recovery rule](bugs/bug-L21-three-gaps-in-voter-recovery.md)
- L25: [Pebble continued after a fatal error](bugs/bug-L25-pebble-fatal-returned.md)
- L28: [A Go client's late `Put` undid another client's write](bugs/bug-L28-late-write-of-the-go-client.md)
- [A late transaction replaced another client's write](bugs/bug-late-transaction.md)
- L29: [One `--force` accepted both a lower fault tolerance and lost data](bugs/bug-L29-force-accepted-data-loss.md)
- L22: [A recovery ran beside later voters, and a stale node discarded their commits](bugs/bug-L22-recovery-beside-later-voters.md)
- [A rejoining voter lost acknowledged entries that it had not applied](bugs/bug-unapplied-log-overwritten.md)
- [A revert at the end of the read window committed a collected body](bugs/bug-revert-races-collection.md)
- L24: [An image of a one-node cluster served the clients of the grown cluster](bugs/bug-L24-image-from-before-growth.md)
- W1: [A restore in place kept the outcomes of commits that it removed](bugs/bug-W1-restore-keeps-outcomes.md)
- W2: [Any token without a prefix could import outcomes into a live store](bugs/bug-W2-import-forges-outcomes.md)
- W3: [A resolution at an old snapshot did not stop a chosen id](bugs/bug-W3-resolve-expired-chosen-id.md)
- L23, L27: [`backup` exited with 0 and left no usable copy](bugs/bug-L23-L27-backup-that-is-none.md)
- W21: [A killed restore served a part of the objects as the whole](bugs/bug-W21-partial-restore.md)
- [An ended restore fence hid retained versions, and backups dropped them](bugs/bug-restore-fence-hides-versions.md)
- [A restore added a version to each object, and changed S3 version ids](bugs/bug-restore-adds-a-version.md)
- W4: [A resend committed again under a new token, or after the restore of an old backup](bugs/bug-W4-resend-commits-twice.md)
- W4: [An idempotency key was compared by the wrong keys](bugs/bug-W4-written-keys-of-an-idempotency-key.md)
- W5: [An identical resend got `id_reused` or `no_space`](bugs/bug-W5-resend-refused.md)
- W6: [Token calls reported no effect after taking effect, and an unknown outcome named no id](bugs/bug-W6-unknown-effects.md)
- W7: [A resent S3 completion got another result](bugs/bug-W7-resent-completion.md)
- W8: [The date of a delayed write matched after a restore](bugs/bug-W8-delayed-write-across-backup.md)
- W8: [S3 date conditions missed a change within one second](bugs/bug-W8-shared-date.md)
- W8: [A clock step hid a write from a date that no gateway had recorded](bugs/bug-W8-unrecorded-date.md)
- W9: [If-Match missed a changed type on objects of release 0.2.0](bugs/bug-W9-if-match-old-type.md)
- W9: [A restore changed ETags and `Last-Modified`](bugs/bug-W9-restore-changes-etag.md)
- W10: [The function of Transact saw a stale snapshot](bugs/bug-W10-stale-attempt.md)
- W11: [A cluster that was refilled without a restore accepted its predecessor's versions](bugs/bug-W11-refilled-cluster-accepts-old-versions.md)
- W12: [A bucket vanished, and a listing hid an object](bugs/bug-W12-vanishing-bucket.md)
- W13: [Equal bytes and an equal type gave different hits](bugs/bug-W13-equal-bytes-equal-hits.md)
- W14: [Files were reported as indexed although their words were not found](bugs/bug-W14-displayed-text-missed.md)
- W15: [The console showed stale and unknown values as current](bugs/bug-W15-stale-console.md)
- W16, W18: [Escapes and Windows-1252 bytes hid words](bugs/bug-W16-W18-escapes-and-legacy-bytes.md)
- W17: [Chart labels and spreadsheet footers were not found](extraction-coverage.md)
- W19: [A filter in a query matched nothing](bugs/bug-W19-filter-syntax-matched-nothing.md)
- W20: [A partial upgrade advised a forced recovery](bugs/bug-W20-partial-upgrade.md)
- W22: [Three addresses of one machine counted as three hosts](bugs/bug-W22-one-machine-many-addresses.md)
- [C1: one commit of deep keys exhausted every voter](bugs/bug-C1-conflict-history-memory.md)
- [C2: copies within one commit expanded without a reservation](bugs/bug-C2-commit-expansion.md)
- [C3: a backlog of large commits exhausted replicas and voters](bugs/bug-C3-backlog-memory.md)
- C4: [Forwarded turn waiters exceeded the memory of their home](bugs/bug-C4-forwarded-turn-waiters.md)
- C4: [Commits that waited at a folder's home were charged to no budget there](bugs/bug-C4-forwarded-write-waits.md)
- [C4: watches and forwarded reads took memory without admission](bugs/bug-C4-watch-and-forwarded-read-memory.md)
- [C5: small reads of large descriptors exhausted a node](bugs/bug-C5-descriptor-read-memory.md)
- C6: [Unread S3 listings were outside the memory limit](bugs/bug-C6-unread-listings.md)
- C7: [Extraction, snippets and the keys of the index were outside the memory budget](bugs/bug-C7-index-memory.md)
- C7: [Peer frames and chosen ids were outside the memory budget](bugs/bug-C7-unbounded-memory.md)
- C8: [Transact panicked without commit gateways](bugs/bug-C8-transact-panic.md)
- SEC1: [Idle connections without a credential ended a node](bugs/bug-SEC1-idle-connections.md)
- SEC2: [A server ignored QUIRE_CLUSTER_KEY](bugs/bug-SEC2-ignored-key-variable.md)
- SEC2: [A token for `acme` read and deleted `acme-2/`](bugs/bug-SEC2-token-prefix-covers-other-tenant.md)
- SEC3: [A revoked token's connections stayed open](bugs/bug-SEC3-revoked-connections.md)
- SEC3: [An outage broke S3 downloads that were already buffered](bugs/bug-SEC3-token-check-breaks-download.md)
- SEC4: [A presigned URL from the future worked at once](bugs/bug-SEC4-future-presigned-url.md)
- SEC5: [A new cluster key silently breaks the listed tokens](bugs/bug-SEC5-new-cluster-key.md)
- SEC5: [A replacement token gained rights that no flag had stated](bugs/bug-SEC5-replacement-gains-rights.md)
- SEC6: [A token for metrics could delete every object](bugs/bug-SEC6-cluster-right-granted-objects.md)
- SEC7: [A presigned listing of one prefix listed the bucket](bugs/bug-SEC7-version-2-listing.md)
- SEC10: [Unread HTTP/2 responses exhausted a node](bugs/bug-SEC10-unread-responses.md)
- SEC8: [A forced recovery made a revoked token valid again](bugs/bug-SEC8-recovery-revives-token.md)
- [A forced recovery made a retired cluster key valid again](bugs/bug-recovery-revives-key.md)
- H1: [With one voter dead, a restart or a pause of another stopped the cluster](bugs/bug-H1-dead-voter-and-restart.md)
- H2: [A cluster whose data was intact got no leader](bugs/bug-H2-intact-data-without-a-leader.md)
- H3: [Partial connectivity stopped commits or searches](bugs/bug-H3-partial-connectivity.md)
- H4: [The S3 gateway needed its configured node](bugs/bug-H4-s3-seed-node.md)
- H5: [A stalled disk filled the other disks and blocked moves](bugs/bug-H5-stalled-member-blocks-peers.md)
- H5: [A damaged chunk on a stalled disk blocked moves](bugs/bug-H5-stalled-quorum-write.md)
- H6: [Deletes failed on full disks](bugs/bug-H6-deletes-on-full-disks.md)
- H6: [New nodes did not relieve full ones](bugs/bug-H6-full-disks.md)
- H6: [Scattered deletes on a nearly full disk stopped a node for good](bugs/bug-H6-scattered-deletes.md)
- H7: [Blob groups without enough complete members were never repaired](bugs/bug-H7-blob-repairs.md)
- H7: [Shard repairs that were slow or did not start](bugs/bug-H7-shard-repairs.md)
- H8: [Locks on disjoint prefixes starved a write that spans them](bugs/bug-H8-disjoint-locks.md)
- H8: [A cut link between two gateways defeated a prefix lock](bugs/bug-H8-lock-across-a-cut-link.md)
- H8: [Waits for prefix locks exhausted the retry timeout](bugs/bug-H8-lock-waits-and-order.md)
- H8: [Overlapping prefix locks starved plain writers](bugs/bug-H8-overlapping-locks.md)
- H8: [A recursive move livelocked with a writer in a subfolder](bugs/bug-H8-recursive-move-livelock.md)
- H8: [A move livelocked with recursive deletes of unrelated keys](bugs/bug-H8-tombstone-livelock.md)
- [H9: pins that came too late or were refused](bugs/bug-H9-late-and-refused-pins.md)
- H9: [A pinned folder became unreadable after many rewrites](bugs/bug-H9-pinned-read-of-rewritten-folder.md)
- [H10: transfers timed out while their bytes flowed](bugs/bug-H10-slow-transfers-time-out.md)
- H11: [Compression pushed a gRPC response over 4 MiB](bugs/bug-H11-compression-exceeds-grpc-limit.md)
- H11: [One S3 folder marker made export write nothing](bugs/bug-H11-folder-marker-export.md)
- [H11: watch events and gRPC replies above the message limits](bugs/bug-H11-large-watch-events-and-grpc-replies.md)
- H12: [A drain during PDF uploads failed searches with a minimum version](bugs/bug-H12-drain-to-a-cold-extractor.md)
- H12: [A body that a forced removal lost blocked text searches for good](bugs/bug-H12-lost-body-blocks-text-search.md)
- H12: [One tenant's unindexed bodies stopped text search for a whole partition](bugs/bug-H12-one-body-stops-a-partition.md)
- H13: [Two small workbooks stopped all extraction on a node](bugs/bug-H13-workbook-blocks-extraction.md)
- H14: [One renewed upload stopped the collection of all later chunks](bugs/bug-H14-renewed-upload-stops-collection.md)
- H14: [One tenant's turn waiters failed another's calls](bugs/bug-H14-turn-waiters-fail-other-tenants.md)
- [H15: calls that did not fail over](bugs/bug-H15-failover-gaps.md)
- H15: [A hot tenant's transactions failed at peak](bugs/bug-H15-hot-tenant-failures.md)
- H15: [A neighbour's terms can time out a prefix query](bugs/bug-H15-prefix-terms-of-a-neighbour.md)
- H15: [A record of 64 ranges delayed all commits, and large commits had no deadline](bugs/bug-H15-slow-and-unbounded-commits.md)
- O1: [A removal right after a drain dropped the change journal](bugs/bug-O1-drain-drops-journal.md)
- O1: [One failed write erased the change journal](bugs/bug-O1-failed-journal-write.md)
- O2: [Concurrent readiness probes failed late](bugs/bug-O2-late-errors-without-a-leader.md)
- [A node without a leader took up to 14 s to refuse](bugs/bug-late-refusals.md)
- O2: [A token's calls failed late without a leader](bugs/bug-O2-token-calls-without-a-leader.md)
- O3: [S3 refused valid requests, and uploads did not expire on full disks](bugs/bug-O3-refused-s3-requests.md)
- O4: [The documents contradicted each other](bugs/bug-O4-contradictory-documents.md)
- O5: [The history checker was looser than the manual](bugs/bug-O5-loose-history-checker.md)
- [A test binary ran its whole suite again as the text extractor](bugs/bug-CI-extractor-runs-the-tests.md)
- [`TestPowerLossResumesFromJournal` failed in 2% of its runs](bugs/bug-CI-index-status-read-twice.md)
- P83: [Forwarded reads of all principals had one share of the turn slots](bugs/bug-P83-forwarded-reads-share-turn-slots.md)
- [The advice for two histories destroyed objects that both had](bugs/bug-advice-for-two-histories.md)
- [A backup during a restore's verification saved an empty version](bugs/bug-backup-during-restore-verification.md)
- [Backups and restores that met each other, a bad disk or another client](bugs/bug-backup-during-restore.md)
- [A backup of a 0.2.0 cluster renamed the old backup's files, and then failed](bugs/bug-backup-migrates-before-failing.md)
- [Each update of a backup added a pack for each full pack that it inserted into](bugs/bug-backup-packs-multiply.md)
- [A snapshot that was closed during an election kept its pin](bugs/bug-closed-snapshot-keeps-its-pin.md)
- [An S3 completion dropped a part that had just been replaced](bugs/bug-completion-ignores-replaced-part.md)
- [An object that a small body replaced kept its space for hours](bugs/bug-core-4-truncated-object-keeps-space.md)
- [Many open snapshots stopped all commits](bugs/bug-core-5-open-snapshots-stop-commits.md)
- [A crash in a shared zone delayed commits by over 2 s](bugs/bug-crash-in-shared-zone.md)
- [A stalled node blocked the drain of another](bugs/bug-disks-4-stalled-disk-blocks-drain-of-other-node.md)
- [With the endpoints of two clusters, chance selected the cluster](bugs/bug-endpoints-of-two-clusters.md)
- [An export to FUSE was not synced](bugs/bug-export-unsynced-on-fuse.md)
- [A failed sync of another file was reported as damage of the chunk index](bugs/bug-false-index-damage-after-failed-sync.md)
- [The Go client and HTTP DELETE wrote hidden keys](bugs/bug-go-client-writes-hidden-keys.md)
- [User requests could name hidden keys](bugs/bug-hidden-keys-accepted.md)
- [Text answers went back to an old version](bugs/bug-index-1-rebuild-switch-rewinds-answers.md)
- [A rebuild changed the hits after a lost body was stored again](bugs/bug-index-4-lost-duplicate-differs-after-rebuild.md)
- [A split near the memory limit evicted its parts](bugs/bug-index-5-split-doubles-content-table.md)
- [Index files and large deletes used up the reserve](bugs/bug-indexes-and-deletes-use-up-the-reserve.md)
- [An index recovery kept asking a node with a stalled disk](bugs/bug-index-recovery-retries-stalled-source.md)
- [A failed sync of an index file stopped the node](bugs/bug-index-sync-error-stops-node.md)
- [One tenant's large text queries got another's refused](bugs/bug-large-text-queries-unfair.md)
- [A node that died with a damaged pack needed a forced removal](bugs/bug-last-1-dead-node-with-damaged-pack-needs-force.md)
- [Damaged record headers on two nodes left the cluster unhealthy](bugs/bug-last-2-two-damaged-headers-never-heal.md)
- [A crash after growth deleted a pack that returns EIO](bugs/bug-last-3-crash-after-growth-deletes-unreadable-pack.md)
- [A persisted index could list segments that its content table did not know](bugs/bug-lead-content-table-older-than-segments.md)
- [Three leads in the S3 gateway and the restore](bugs/bug-lead-s3-gateway-and-restore.md)
- [Prefix locks had no total limit, and waits for turns had no principal](bugs/bug-locks-1-shares-of-principals.md)
- [A leaderless survivor kept `quire-s3` from the restored cluster](bugs/bug-manual-3-s3-gateway-never-reconnects.md)
- [`QuireNoLeader` never fired with the manual's scrape configuration](bugs/bug-manual-4-no-leader-alert-never-fires.md)
- [A put on a minority of the nodes ended with an unknown outcome](bugs/bug-manual-5-minority-put-is-not-refused.md)
- [One broken link and a restart of the leader stopped the cluster](bugs/bug-members-1-broken-link-and-dormancy.md)
- [A short pause put new writes into one zone](bugs/bug-members-1-pause-puts-writes-in-one-zone.md)
- [A damaged log and an old image lost commits](bugs/bug-members-2-damaged-log-and-old-image.md)
- [The history that the operator had given up prevailed](bugs/bug-members-2-wrong-history-prevails.md)
- [A load balancer in `--join` blocked the restart of a sole voter](bugs/bug-members-3-balancer-seed-blocks-restart.md)
- [One damaged voter can leave three running nodes without a leader](bugs/bug-members-4-damaged-longest-log.md)
- [Short pauses add permanent blob groups](bugs/bug-members-5-pauses-add-blob-groups.md)
- [A missing voter directory counted as an intact, empty log](bugs/bug-members-6-missing-voter-directory.md)
- [A voter behind a firewall never became dormant](bugs/bug-members-6-undialable-voter-never-dormant.md)
- [Six small defects of membership](bugs/bug-membership-refusals-and-delays.md)
- [memory-1 and memory-2: a remote replica never received a watch's size limit](bugs/bug-memory-1-remote-watch-size-limit.md)
- [Chunk reads took a holder past its memory](bugs/bug-memory-1-unwritten-peer-responses.md)
- [A replica on a full disk never recovered](bugs/bug-memory-2-full-minority-never-recovers.md)
- [memory-3: concurrent reads of large history records exhausted replicas](bugs/bug-memory-3-history-block-memory.md)
- [memory-6: the replay of large journal blocks exhausted every node](bugs/bug-memory-6-journal-replay-memory.md)
- [A power loss at the end of a forced recovery ended the cluster](bugs/bug-operator-1-power-loss-during-recovery.md)
- [A forced recovery left two leaders](bugs/bug-operator-2-recovery-leaves-two-leaders.md)
- [A crash during a replacement ended the cluster](bugs/bug-operator-3-crash-during-a-replacement.md)
- [A fenced node called a possible recovery impossible](bugs/bug-operator-5-fenced-node-refuses-recovery.md)
- [A text search that was paged across an upgrade mixed two rankings](bugs/bug-page-token-across-upgrade.md)
- [The replacement of an unknown token covered every key](bugs/bug-unknown-replacement-grants-whole-store.md)
- [A restore in place refused the tokens of its own cluster](bugs/bug-restore-in-place-refuses-own-tokens.md)
- [One tenant's metadata made every backup fail](bugs/bug-backup-read-too-large.md)
- [`import --skip-invalid` stopped at a deleted file](bugs/bug-import-stops-at-deleted-file.md)
- [An upgrade step made the last backup unusable for the earlier release](bugs/bug-upgrade-step-prevents-rollback.md)
- [A restore that was interrupted in its last commit could not be resumed](bugs/bug-restore-interrupted-in-last-commit.md)
- [A key dependency inside a read range missed a recursive delete](bugs/bug-key-dependency-inside-a-read-range.md)
- [A later upload part reported a lease that it did not have](bugs/bug-part-reports-false-lease.md)
- [A pause during a restore turned committed ids into aborted ones](bugs/bug-paused-import-aborts-committed-ids.md)
- [A pin retains whole files after deletes on a full disk](bugs/bug-pin-retains-files-of-a-full-disk.md)
- [Four defects of the fixes for full disks, seeds, drains and connectivity](bugs/bug-placement-1-4-defects-of-the-placement-fixes.md)
- [A restart of the voters forgot that a stopped node had the only copy](bugs/bug-placement-5-restart-forgets-unreadable-data.md)
- [An HTTP write across a version jump got outcome_expired](bugs/bug-put-gets-outcome-expired.md)
- [A put outlived the deletion of its bucket](bugs/bug-put-survives-bucket-recreation.md)
- [Resumed watches fell behind until `journal_truncated`](bugs/bug-record-2-resumed-watch-never-catches-up.md)
- [Transient read errors on two followers ended the cluster](bugs/bug-record-3-read-errors-end-the-cluster.md)
- [A trial hedge timed out on a faster link](bugs/bug-record-4-trial-hedge-times-out.md)
- [A test of forced recovery assumed that a member had applied the last commit](bugs/bug-recovery-test-assumes-an-applied-commit.md)
- [A restart made a reachable voter dormant, or hid unreadable data](bugs/bug-restart-loses-vote-or-damage-flag.md)
- [A node restarted without its cluster key served every local caller as root](bugs/bug-restart-without-key-serves-as-root.md)
- [A restore kept the wrong S3 records, and lost the right ones](bugs/bug-restore-and-hidden-records.md)
- [An interrupted restore could not finish, or misreported its effect](bugs/bug-restore-cannot-finish.md)
- [A restore into an earlier release never finished](bugs/bug-restore-into-earlier-release.md)
- [An earlier release opened an upgraded directory and dropped commits](bugs/bug-rollback-discards-commits.md)
- [Buckets without an id were revived or vanished](bugs/bug-s3-buckets-without-an-id.md)
- [A test of the S3 buffers depended on the machine's speed](bugs/bug-s3-buffer-test-depends-on-speed.md)
- [A completion refused an upload whose parts were accepted](bugs/bug-s3-completion-refuses-valid-upload.md)
- [An S3 delete retried for 30 s and blocked its key](bugs/bug-s3-delete-blocks-its-key.md)
- [Concurrent S3 deletes exceeded the gateway's memory](bugs/bug-s3-deletes-exceed-buffers.md)
- [After a restore, a put could destroy a numbered S3 version](bugs/bug-restore-unnumbers-versions.md)
- [Second readings and anchors removed words from the index](bugs/bug-search-1-4-alternative-readings.md)
- [Mail parsing dropped lines, decoded text twice and copied each level](bugs/bug-search-2-3-mail-text.md)
- [A rebuild with 400,000 top-level prefixes exhausted memory](bugs/bug-search-5-queue-for-each-tenant.md)
- [A tenant with pending documents did not advance behind an older backlog](bugs/bug-search-6-tenant-behind-older-backlog.md)
- [Fixes of the extraction missed other text](bugs/bug-search-extraction-regressions.md)
- [A metadata filter lost matches beside another search](bugs/bug-metadata-filter-loses-matches.md)
- [A refused run of `restore` let `backup --keep` remove the version of another run](bugs/bug-second-restore-releases-hold.md)
- [An interrupted initialization left no leader](bugs/bug-shards-1-interrupted-init.md)
- [A token with the prefix `/` reached other tenants' date records](bugs/bug-slash-token-reads-hidden-records.md)
- [A holder's slow link failed nearly all downloads](bugs/bug-slow-holder-link-fails-downloads.md)
- [Requests that were queued for slow peers exceeded the memory](bugs/bug-queued-requests-exceed-memory.md)
- [Paused peers stopped all downloads for a minute](bugs/bug-storage-1-paused-peers-hold-the-response-budget.md)
- [A replica that emptied its store on a full disk was never replaced](bugs/bug-storage-2-full-replica-is-never-replaced.md)
- [A legal search page got `too_large`](bugs/bug-storage-3-search-charged-for-every-partition.md)
- [A voter without any free space blocked a start of all voters](bugs/bug-storage-4-full-voter-blocks-cold-start.md)
- [A sweep skipped a chunk that a compaction had just relocated](bugs/bug-sweep-skips-relocated-chunk.md)
- [An unreadable journal counted as truncated](bugs/bug-unreadable-journal-counts-as-truncated.md)
- [A stall ended a busy Go client's commits for good](bugs/bug-unresolved-commits-collapse.md)
- [A node that caught up called a past time future](bugs/bug-past-time-called-future.md)
- [A new object inherited the history of a moved one](bugs/bug-new-object-inherits-origin.md)
- [No storage node rejoined after a recovery from the image of a replaced voter](bugs/bug-third-1-recovery-strands-storage-nodes.md)
- [A recovery discarded an acknowledged commit that its log retained](bugs/bug-third-2-acknowledged-retained-commit-is-discarded.md)
- [Transfers stayed on a node with a slow link](bugs/bug-transfers-1-no-hedge-at-one-slow-node.md)
- [SnapshotAt refused a version that a narrower pin kept](bugs/bug-transfers-2-snapshot-at-refuses-pinned-version.md)
- [The client bypassed a connection wrapper of Config.Dial](bugs/bug-transfers-3-dial-wrapper-is-bypassed.md)
- [ReadBody over gRPC returned less than its released default](bugs/bug-transfers-4-grpc-read-body-is-short.md)
- [Transact resent a slow commit without a bound](bugs/bug-transfers-5-slow-commit-retries-forever.md)
- [A distant client could not renew its pins in time](bugs/bug-transfers-6-renewal-slots-lose-pins.md)
- [A stalled successor, and a leader that stayed dormant](bugs/bug-unfit-successor-and-dormant-leader.md)
- [No tool named the object whose body was unreadable](bugs/bug-unreadable-body-has-no-name.md)
- [The handle of a slow HTTP upload expired early](bugs/bug-upload-lease-of-a-slow-post.md)
- [A compaction discarded a damaged log before its repair](bugs/bug-voters-1-compaction-discards-damaged-log.md)
- [The advice for two histories destroyed objects that both had](bugs/bug-voters-advice-destroys-shared-objects.md)
- [Commits of later voters were discarded at their first contact with a recovery](bugs/bug-voters-later-commits-discarded-at-contact.md)
- [Storage nodes with a stale map gave up a history that still had voters](bugs/bug-voters-stale-map-follows-other-history.md)
- [Three effects of a forced removal on searches](bugs/bug-voters-forced-removal-and-searches.md)
- [A forced voter dropped its recovery, and led the other history's voters](bugs/bug-voters-forced-voter-drops-its-recovery.md)
- [An import that waited for space flooded the log, and its stall was rarely reported](bugs/bug-waiting-import-hides-its-stall.md)
- [Waiting parts of HTTP uploads delayed each other](bugs/bug-waiting-parts-hold-memory.md)
- [Intact objects counted as damaged after the segment of a lost body was deleted](bugs/bug-watch-1-stored-body-stays-damaged.md)
- [A split refuses the text searches of a tenant with a backlog](bugs/bug-watch-2-split-refuses-a-tenant-with-a-backlog.md)
- [Two unsafe writes after a forced removal](bugs/bug-writes-after-a-forced-removal.md)
- [A committed id was refused or reported as aborted after a restore](bugs/bug-wrong-outcomes-after-restore.md)
- [`export` made a private file readable by all](bugs/bug-export-widens-permissions.md)
- [A canceled `Connect` did not match `context.Canceled`](bugs/bug-canceled-connect-is-unavailable.md)
- [A Go client's late write passed its own newer write](bugs/bug-late-write-of-a-read-key.md)
- [A restore that resumed after its comparison undid a delete](bugs/bug-resumed-restore-undoes-delete.md)
- [A slow `txn` with a snapshot expired between two validations](bugs/bug-slow-txn-expires-between-validations.md)
- [A running node committed beside a new `follow-history` file](bugs/bug-running-node-ignores-choice-file.md)
- [A voter that another history had removed was told to empty its directory](bugs/bug-removed-voter-told-to-empty.md)
- [The forced removal of a node with unreadable data recorded no loss](bugs/bug-forced-removal-of-unreadable-data.md)
- [A new blob group on a dead node blocked its removal](bugs/bug-new-group-on-a-dead-node.md)
- [A retirement before its rotation reported success](bugs/bug-retire-before-rotation.md)
- [A change of the voters stayed pending after a staggered host outage](bugs/bug-vote-moves-to-stopping-node.md)
- [Forked processes of a Python client read each other's responses](bugs/bug-python-client-after-fork.md)
- [The TypeScript client removed a leading U+FEFF from keys](bugs/bug-typescript-client-drops-byte-order-mark.md)
- [A stalled S3 copy of a version got 400](bugs/bug-stalled-copy-of-a-version.md)

## Bugs of release 0.5.0

- L30: [One wrong replica made the collector delete every body (L30)](bugs/bug-L30-wrong-replica-deletes-bodies.md)
- L31: [A purge and a restart truncated the change journal (L31)](bugs/bug-L31-purge-truncates-journal.md)
- L32: [Nodes of one machine counted as separate hosts while a member was down (L32)](bugs/bug-L32-hosts-not-merged.md)
- L33: [A start on unmounted volumes retired the only copies (L33)](bugs/bug-L33-late-mount-retires-only-copies.md)
- L34: [A stale replica let a revert commit collected bodies (L34)](bugs/bug-L34-stale-replica-reverts-collected-bodies.md)
- L35: [Two drains left the change journal on one node (L35)](bugs/bug-L35-drains-leave-one-journal-copy.md)
- L36: [A stale address made an intact voter count as lost](bugs/bug-L36-stale-address.md)
- L37: [An empty disk and an old image lost acknowledged commits](bugs/bug-L37-empty-disk-and-old-image.md)
- L38: [A return without a voter assigned lost versions again](bugs/bug-L38-versions-assigned-twice.md)
- L39: [Dropped commits were not readable](bugs/bug-L39-dropped-commits-unreadable.md)
- L40: [A backup after a recovery omitted retained versions](bugs/bug-L40-backup-after-recover.md)
- L41: [An erasure had no version](bugs/bug-L41-erasure-without-version.md)
- L42: [A backup claimed history that it lacked](bugs/bug-L42-retention-removed-during-backup.md)
- L43: [A write inside a bucket ignored a change of its versioning](bugs/bug-L43-write-ignores-versioning-change.md)
- L44: [A listing of versions repeated a key after a deleted `null` version](bugs/bug-L44-listing-repeats-after-null.md)
- L45: [A numbered version became `null`](bugs/bug-L45-numbered-version-becomes-null.md)
- L46: [Removing a retention under a wider one erased its history](bugs/bug-L46-wider-retention-lacks-history.md)
- L47: [The ninth outage expired history early](bugs/bug-L47-ninth-outage.md)
- L48: [A resent write outlived the backup's lock](bugs/bug-L48-write-outlives-lock.md)
- L49: [A proxy's 404 made an update destroy the previous snapshot](bugs/bug-L49-proxy-404-destroys-snapshot.md)
- L50: [`--keep` removed the last good snapshot](bugs/bug-L50-keep-removes-last-good-snapshot.md)
- L51: [A prune removed parts of the log that were still needed](bugs/bug-L51-prune-removes-needed-log.md)
- L52: [Updates on S3 never wrote a missing body of the history again](bugs/bug-L52-missing-history-body.md)
- L53: [`--verify` called an intact file damaged after a network error](bugs/bug-L53-network-error-as-damage.md)
- L54: [A follower logged a whole restore as ordinary commits, and joined a reverted cluster to its lost history](bugs/bug-L54-follower-joins-histories.md)
- L55: [A follower lost instants at SIGTERM, at a restart and after a key rotation](bugs/bug-L55-follower-loses-instants.md)
- L56: [A chosen id committed twice after a restore from the log](bugs/bug-L56-resend-after-log-restore.md)
- L57: [A second run of a restore began it again](bugs/bug-L57-repeated-restore.md)
- L58: [A backup saved a half-restored prefix as an ordinary state](bugs/bug-L58-backups-lack-fences.md)
- L59: [A whole restore erased retained history without a question](bugs/bug-L59-restore-erases-history.md)
- L60: [`purge` asked nothing without a terminal, and took a partial name](bugs/bug-L60-purge-without-terminal.md)
- L61: [`restore --into` without `--prefix` copied every tenant](bugs/bug-L61-restore-into-without-prefix.md)
- L62: [`--keep 1m` meant a minute](bugs/bug-L62-keep-month-suffix.md)
- L63: [An abandoned `Commit` with an id replaced a newer write](bugs/bug-L63-late-commit-with-id.md)
- L64: [Python and TypeScript continued in another cluster](bugs/bug-L64-client-in-another-cluster.md)
- L65: [The console's restore lost the current version without a warning](bugs/bug-L65-console-restore-without-retention.md)
- L66: [A repeated upload stored only the remainder of its file](bugs/bug-L66-repeated-upload.md)
- L67: [The loss of a log's last segments went unreported](bugs/bug-L67-lost-end-of-a-log.md)
- L68: [A log continued a snapshot that a recovery had dropped](bugs/bug-L68-log-continues-dropped-snapshot.md)
- L69: [A prune removed the snapshot of a restore that began while it ran](bugs/bug-L69-prune-removes-held-snapshot.md)
- L78: [Go committed an empty body when a stream was uploaded again after a conflict](bugs/bug-L78-empty-upload-after-conflict.md)
- L80: [A whole restore undid an acknowledged purge](bugs/bug-L80-restore-undoes-purge.md)
- L81: [The delete of an absent version removed the current object](bugs/bug-L81-version-delete-removes-unversioned-object.md)
- L82: [A shorter lifecycle erased history under a wider retention from before the upgrade](bugs/bug-L82-lifecycle-under-earlier-retention.md)
- L85: [A move dropped a shard's whole change journal if that was over half of its limit](bugs/bug-L85-move-truncates-journal.md)
- L86: [A lost end of the bundle log passed for a torn tail (L86, partly fixed)](bugs/bug-L86-lost-bundle-tail-unreported.md)
- L87: [Two wrong replicas copied from each other, and the collector swept with their marks (L87, W85)](bugs/bug-L87-two-wrong-replicas.md)
- L92: [On an idle cluster, an aborted commit kept purged bytes in the bundle log (L92)](bugs/bug-L92-aborted-commit-keeps-purged-bytes.md)
- L93: [Voters that knew of a resumption skipped the dormant voter that it had counted (L93)](bugs/bug-L93-stored-resumption-skips-dormant-voter.md)
- L94: [The only correct replica was retired without `--accept-data-loss` (L94)](bugs/bug-L94-only-correct-replica-is-retired.md)
- L95: [A restore dropped the history that an outage had extended](bugs/bug-L95-restore-forgets-outages.md)
- L96: [Removing an enclosing retention erased the history of a nested one](bugs/bug-L96-nested-retention-inherits-nothing.md)
- L97: [A batched revert without a retention lost moved objects if it stopped](bugs/bug-L97-stopped-revert-loses-moved-objects.md)
- L100: [`--keep` removed the only copy of the commits that a revert had dropped](bugs/bug-L100-keep-removes-reverted-history.md)
- L101: [A late DELETE removed the manifest that a restore held](bugs/bug-L101-late-delete-of-manifest.md)
- L116: [A drain dropped the only correct replica, which was then removed (L116)](bugs/bug-L116-move-drops-only-correct-replica.md)
- L117: [A leader counted a dormant voter that had missed the resumption (L117)](bugs/bug-L117-unnamed-dormant-voter-is-counted.md)
- L125: [The log was trimmed past the only correct replica (L125)](bugs/bug-L125-log-trimmed-past-only-correct-replica.md)
- L130: [A new identity inherited the copy of an interrupted rewind (L130)](bugs/bug-L130-stale-rewind-copy-is-inherited.md)
- L131: [The log was trimmed past the only correct replica during read errors (L131)](bugs/bug-L131-log-trimmed-past-unreadable-replica.md)
- L132: [A new leader with a stale report trimmed the log past the only correct replica (L132)](bugs/bug-L132-stale-report-ends-the-wait.md)
- L135: [The purge of an unused prefix cut a long retention to an enclosing short one](bugs/bug-L135-bounded-purge-shortens-a-retention.md)
- L140: [A follower continued its log on a reverted cluster that had idled at the last saved version](bugs/bug-L140-follower-continues-reverted-log.md)
- L141: [The steps of a large revert deleted a copy inside the directory](bugs/bug-L141-revert-copy-inside-its-directory.md)
- SEC11: [Repeated purges erased nothing](bugs/bug-SEC11-repeated-purge.md)
- SEC12: [An encrypted backup left plaintext in `$TMPDIR`, and named a restored prefix](bugs/bug-SEC12-backup-leaves-plaintext.md)
- SEC13: [The privileges of a restore outlived it](bugs/bug-SEC13-restore-privileges.md)
- SEC14: [A deleted and purged tenant left its uploads and share links](bugs/bug-SEC14-offboarding-leaves-data.md)
- SEC15: [The audit log stored a secret that was passed to `token revoke`](bugs/bug-SEC15-audit-log-stores-secret.md)
- SEC16: [Expired tokens worked after an outage, and beside a stalled disk](bugs/bug-SEC16-expired-token-works.md)
- SEC17: [Tokens got rights that nobody gave](bugs/bug-SEC17-unstated-rights.md)
- SEC18: [A second `rotate-key` reported success and activated nothing](bugs/bug-SEC18-second-rotation.md)
- SEC19: [Tenants with an equal `turn_id` shared a lease](bugs/bug-SEC19-shared-turn-id.md)
- SEC20: [Connections without a credential took a node to twice its memory limit](bugs/bug-SEC20-anonymous-connection-memory.md)
- SEC21: [A resumption left a copy that no purge erased, and that could fill the disk](bugs/bug-SEC21-H44-copy-of-an-uncommitted-tail.md)
- SEC26: [A purge left the keys and digests of completed uploads](bugs/bug-SEC26-purge-keeps-receipts.md)
- SEC28: [A slower run of a whole restore left replaced bodies under hidden keys](bugs/bug-SEC28-slower-restore-leaves-bodies.md)
- SEC32: [A few hundred large headers without a credential closed other handshakes](bugs/bug-SEC32-large-headers-close-handshakes.md)
- SEC33: [A confirmed erasure left the names of erased S3 versions](bugs/bug-SEC33-confirmed-erasure-leaves-names.md)
- C9: [After a purge on full disks, no node started again (C9)](bugs/bug-C9-purge-on-full-disks-prevents-start.md)
- C10: [A recursive delete under a retention exhausted every replica's memory (C10)](bugs/bug-C10-retained-delete-exhausts-memory.md)
- C11: [History, usage and audited calls ran outside the memory limit](bugs/bug-C11-calls-outside-admission.md)
- C12: [The documented number of tokens kept a small voter above its memory limit](bugs/bug-C12-token-memory.md)
- C15: [A panic in an index builder ended the node](bugs/bug-C15-builder-panic.md)
- C17: [A replay on a full disk stopped its node (C17)](bugs/bug-C17-replay-on-full-disk-stops-node.md)
- C22: [Versioning rules had no limit, and their horizons were one message](bugs/bug-C22-unbounded-versioning-rules.md)
- C24: [A restore imported more tokens than a node's memory holds](bugs/bug-C24-restore-imports-too-many-tokens.md)
- W23: [A gateway that resumed from a pause backdated writes (W23)](bugs/bug-W23-paused-gateway-backdates-writes.md)
- W24: [An old image skipped a dormant voter that had been resumed](bugs/bug-W24-resumed-dormant-voter.md)
- W25: [Retained objects were unreadable by time or version id after a recovery](bugs/bug-W25-past-unreadable-after-recover.md)
- W27: [Erased and purged versions were read and reverted](bugs/bug-W27-erased-version-is-read.md)
- W28: [A resent batch of a revert skipped 10,000 objects](bugs/bug-W28-resent-revert-batch.md)
- W29: [A batched revert of a move stopped at the quota for good](bugs/bug-W29-batched-revert-at-quota.md)
- W30: [A revert to a mistyped version said that it may have committed](bugs/bug-W30-revert-to-foreign-version.md)
- W31: [S3 version ids changed, were missing or were duplicated](bugs/bug-W31-version-ids-change.md)
- W32: [A conflict between erasures was a 500](bugs/bug-W32-erasure-conflict-is-internal.md)
- W33: [Writes through one node exceeded a quota after an unknown outcome](bugs/bug-W33-quota-after-unknown-outcome.md)
- W35: [A restore from the log revived erased S3 versions](bugs/bug-W35-restore-revives-versions.md)
- W36: [`--at` selected a wrong state](bugs/bug-W36-time-selects-wrong-state.md)
- W37: [A copy by `aws s3 sync` restored an old state](bugs/bug-W37-copy-keeps-stale-manifest.md)
- W38: [A prefix restore recreated a bucket without its settings](bugs/bug-W38-prefix-restore-omits-bucket-settings.md)
- W39: [Five ways around the fence of a restore](bugs/bug-W39-part-served-as-whole.md)
- W40: [An empty destination wrote to the store's root, and `1,5MB` was 15 MB](bugs/bug-W40-empty-and-ambiguous-arguments.md)
- W41: [A node ignored the fields of a newer client](bugs/bug-W41-ignored-fields.md)
- W42: [A Go transaction did not read its own move after `EraseVersion`](bugs/bug-W42-move-after-erasure.md)
- W43: [Superscripts, drop caps and separate accents split or joined words](bugs/bug-W43-split-and-joined-words.md)
- W44: [Encoded headers, leading lines and color codes hid words](bugs/bug-W44-undecoded-text.md)
- W45: [`**/` beside a brace missed keys, and `NOT` omitted objects without indexed text](bugs/bug-W45-globstar-and-negation.md)
- W46: [The console restored an older body than the last deleted one](bugs/bug-W46-console-restores-older-body.md)
- W47: [Wrong and stale views of the console](bugs/bug-W47-W49-H40-console.md)
- W49: [`index status` counted more objects than `quire usage`](bugs/bug-W49-index-object-count.md)
- W51: [Python's `close()` hid the unknown outcome of a commit](bugs/bug-W51-close-hides-unknown-outcome.md)
- W52: [A move lost `moved_from`](bugs/bug-W52-moved-from.md)
- W53: [After one call of `FinalizeUpgrade`, no node could go back, and the status did not say so](bugs/bug-W53-interrupted-finalization.md)
- W54: [`mv --batched` of a mistyped source exited with 0](bugs/bug-W54-batched-move-of-absent-source.md)
- W55: [A leader of 0.5.0 refused the versions that a resumption had kept](bugs/bug-W55-mixed-resume-refuses-versions.md)
- W56: [`restore --at TIME` omitted aborts from before that time](bugs/bug-W56-restore-at-time-omits-aborts.md)
- W57: [A restore reported a committed id as aborted, and never finished](bugs/bug-W57-dropped-abort-beside-commit.md)
- [After a leader's death, a transaction waited 250 ms for a write that had aborted](bugs/bug-leader-kill-leaves-a-registration.md)
- R106: [A full voter with the longest log blocked elections](bugs/bug-R106-full-voter-with-the-longest-log.md)
- W60: [An id that was aborted after the log's last commit committed after a restore](bugs/bug-W60-log-omits-last-aborts.md)
- W61: [An empty retention table lost its undo log](bugs/bug-W61-empty-table-drops-undo-log.md)
- W73: [A transaction that began during a prefix restore read a half-restored state](bugs/bug-W73-transaction-reads-half-restored-state.md)
- W74: [A transfer left a new nested retention with a horizon before its rows](bugs/bug-W74-transfer-misses-nested-horizon.md)
- W78: [Diagonal PDF text lost its periods and commas](bugs/bug-W78-diagonal-pdf-punctuation.md)
- W79: [Text that quoted a small PDF file lost its own words](bugs/bug-W79-quoted-pdf-hides-text.md)
- W80: [All ambiguous boundaries of a passage were inverted together](bugs/bug-W80-boundaries-flip-together.md)
- W81: [A letter in a fallback font split its word in a PDF file](bugs/bug-W81-fallback-font-splits-words.md)
- W82: [A hyphen within a PDF line created a word](bugs/bug-W82-suspended-hyphen-creates-word.md)
- W83: [A comment hid the boundaries at its anchor, and a wrong label garbled UTF-8 file names in mail](bugs/bug-W83-comment-anchors-and-mail-labels.md)
- W84: [A replica that 0.5.0 had made empty kept answering `not_found` (W84)](bugs/bug-W84-emptied-replica-not-detected.md)
- W87: [A phrase matched across two readings of a passage](bugs/bug-W87-phrases-match-across-readings.md)
- W88: [A superscript in a PDF line left its fallback-font words split](bugs/bug-W88-superscript-defeats-line-sort.md)
- W89: [A phrase matched across the main text and the text appended to it](bugs/bug-W89-phrases-match-across-appended-text.md)
- W95: [A get through a node of 0.5.0 stated an id that no version has](bugs/bug-W95-get-beside-delete-on-earlier-release.md)
- W105: [A prune removed the aborts that followed a retained snapshot](bugs/bug-W105-prune-removes-last-outcomes.md)
- W106: [A node exceeded a quota after the restore of a prefix](bugs/bug-W106-quota-omits-restored-objects.md)
- W107: [`rotate-key` reported a key as active that no node had](bugs/bug-W107-rotation-reports-an-absent-key.md)
- W115: [Words with hidden text inside, words after color codes in HTML, and late mail were missed](bugs/bug-W115-words-at-hidden-text-and-color-codes.md)
- W125: [The rule for drop caps moved capitals between rotated PDF words](bugs/bug-W125-drop-cap-rule-in-rotated-text.md)
- W126: [The console reported a committed restore as aborted](bugs/bug-W126-console-reports-committed-restore-as-aborted.md)
- W127: [A search that ended with a restore returned a part of it](bugs/bug-W127-search-within-an-ending-restore.md)
- W128: [A quoted message made the scripts of a page match, and large text `too_large`](bugs/bug-W128-quoted-mail-in-html-and-large-text.md)
- W129: [Words of stacked PDF text, and phrases across rotated lines, were missed](bugs/bug-W129-rotated-and-stacked-pdf-text.md)
- W135: [Replicas that were recorded as lacking keys still answered reads (W135)](bugs/bug-W135-lacking-replica-answers-reads.md)
- W140: [`--at 0001-01-01T00:00:00Z` selected the latest state](bugs/bug-W140-zero-time-selects-latest.md)
- W155: [The manual said that voters hold no data (W155)](bugs/bug-W155-voters-hold-bundles.md)
- W160: [`ListChanges` at a stated snapshot listed erased and purged objects](bugs/bug-W160-changes-at-a-stated-snapshot.md)
- W161: [A retention of a versioned bucket keeps history from before the versioning](bugs/bug-W161-versioned-bucket-keeps-earlier-history.md)
- W162: [The console looked for a key's last object in one page of versions](bugs/bug-W162-console-reads-one-page-of-versions.md)
- W163: [A key that was overwritten during a query had no versions](bugs/bug-W163-overwritten-key-has-no-versions.md)
- W164: [A batched revert around a purge committed batches before its refusal](bugs/bug-W164-batched-revert-around-a-purge.md)
- W175: [Words of stacked or spaced letters in a PDF file were missed](bugs/bug-W175-spaced-and-stacked-pdf-letters.md)
- W176: [An HTML file with many subscripts became `partial`](bugs/bug-W176-subscripts-exhaust-the-readings.md)
- W185: [An S3 404 beside the deletion of a delete marker named no marker](bugs/bug-W185-missing-key-without-its-marker.md)
- W186: [An HTTP PUT that echoed `s3:promotion` returned an ETag that the object did not have](bugs/bug-W186-put-etag-covers-a-promotion.md)
- W187: [Another S3 gateway omits the id `null` for 1 s after versioning is first configured](bugs/bug-W187-null-id-omitted-after-enabling.md)
- H16: [A pause expired new upload leases and shortened the read window (H16)](bugs/bug-H16-pause-shortens-leases-and-windows.md)
- H17: [A large table of erasures silently stopped repair (H17)](bugs/bug-H17-large-retention-table-stops-repair.md)
- H18: [At f = 2, one stalled disk filled all others (H18)](bugs/bug-H18-stalled-replica-fills-other-disks.md)
- H19: [On full disks, a purge or a removed retention freed nothing (H19)](bugs/bug-H19-erasure-frees-no-space.md)
- H20: [A repair copies far more than the live data (H20, partly fixed)](bugs/bug-H20-slow-repair.md)
- H21: [After a recovery, all voters ran and elected no leader](bugs/bug-H21-recovered-voters-wait.md)
- H22: [A purge that erased nothing blocked the tenant's reverts](bugs/bug-H22-purge-of-unused-prefix.md)
- H23: [Deletes of versions were refused as a whole batch](bugs/bug-H23-version-deletes-refused.md)
- H24: [`versions` never answered for a key with many erased versions](bugs/bug-H24-versions-hangs.md)
- H25: [A supported lifecycle rule got 501 with the header that Terraform sends](bugs/bug-H25-lifecycle-transition-header.md)
- H26: [A full `$TMPDIR` hung a backup command](bugs/bug-H26-full-temporary-directory.md)
- H27: [Three needless refusals of a backup](bugs/bug-H27-backup-refusals.md)
- H29: [Four failures of a key rotation](bugs/bug-H29-H30-key-rotation.md)
- H31: [After an outage, Python and TypeScript committed nothing for minutes](bugs/bug-H31-clients-stall-after-outage.md)
- H32: [Advancing listings, uploads and transfers of Python and TypeScript expired or timed out](bugs/bug-H32-advancing-transfers-expire.md)
- H33: [Python, TypeScript and the browser recipe failed beside a minority of failed nodes](bugs/bug-H33-clients-fail-beside-minority.md)
- H34: [Needless refusals of `quire put`, Python and TypeScript](bugs/bug-H34-client-refusals.md)
- H35: [One tenant's audit reads, erasures or slow parts excluded the others](bugs/bug-H35-tenants-exclude-each-other.md)
- H36: [One tenant's range leases stopped every commit for 20 s](bugs/bug-H36-range-leases-stall-commits.md)
- H37: [A slow transaction never committed](bugs/bug-H37-slow-transaction-starves.md)
- H38: [Searches evicted a partition, and an evicted one never returned](bugs/bug-H38-evicted-partitions.md)
- H39: [A stalled builder kept its partition, standbys shared its host, and page tokens ended early](bugs/bug-H39-stalled-builders.md)
- H41: [One foreign node failed every call of Python and TypeScript](bugs/bug-H41-foreign-node-refuses-token.md)
- H42: [A Python or TypeScript transaction with a slow upload never committed](bugs/bug-H42-slow-upload-never-commits.md)
- H43: [A purge broke a pinned listing of Python and TypeScript](bugs/bug-H43-purge-breaks-pinned-listing.md)
- H45: [After a return without a voter, `--keep` removed no earlier snapshot](bugs/bug-H45-keep-after-a-resumption.md)
- H46: [A refused replacement never logged why](bugs/bug-H46-refused-replacement-logs-nothing.md)
- H47: [A small write overtook the large record of a lease holder](bugs/bug-H47-writer-overtakes-lease-holder.md)
- H49: [Refusals of states that were intact](bugs/bug-H49-H55-refusals-of-restorable-states.md)
- H50: [`--at TIME` called an intact backup damaged](bugs/bug-H50-false-log-hole.md)
- H51: [`--prune` freed nothing on a full disk](bugs/bug-H51-prune-on-full-disk.md)
- H52: [The hold of a prefix restore that 0.5.0 had begun was never removed](bugs/bug-H52-hold-of-earlier-release.md)
- H53: [A follower saved nothing while a restored cluster served writes](bugs/bug-H53-follower-waits-for-stopped-restore.md)
- H54: [After one read error of `manifest`, the versions of its log were refused](bugs/bug-H54-renamed-manifest-hides-log.md)
- H56: [One dead node filled the other disks](bugs/bug-H56-H57-dead-node-holds-feed-floor.md)
- H60: [An automatic return fenced a voter that the others waited for](bugs/bug-H60-resumption-without-a-slow-voter.md)
- H61: [A repeated init answered `already_exists`, and an interrupted `quire dev` never served](bugs/bug-H61-repeated-init-reports-existing-cluster.md)
- H62: [A quarantined store was never restored after a resumption](bugs/bug-H62-resumption-abandons-quarantine.md)
- H70: [A watch with `includes_hidden` failed over HTTP](bugs/bug-H70-hidden-watch-over-http.md)
- H71: [A contended `Transact` failed on nodes of 0.5.0](bugs/bug-H71-contended-transact-on-old-nodes.md)
- H72: [Python and TypeScript could not upload through nginx](bugs/bug-H72-uploads-behind-nginx.md)
- H73: [Python did not rewind a `NamedTemporaryFile`](bugs/bug-H73-python-file-proxies.md)
- H75: [The restore of one folder refused S3 requests for the rest of its bucket](bugs/bug-H75-folder-restore-blocks-bucket.md)
- H76: [A time before a prefix restore was refused in a restored cluster](bugs/bug-H76-time-before-restore-is-refused.md)
- H77: [Purges and retentions of other tenants starved deletes of versions](bugs/bug-H77-version-writes-starve.md)
- H78: [Unbounded changes of a duration, and the other leads about history](bugs/bug-H78-history-leads.md)
- H79: [Partitions stayed evicted after their objects were deleted](bugs/bug-H79-empty-partitions-stay-evicted.md)
- H83: [Beside two dead nodes, deletes freed no full disk (H83)](bugs/bug-H83-full-disks-never-collected.md)
- H84: [A file whose open returned EIO kept its node from starting (H84)](bugs/bug-H84-eio-at-open-stops-node.md)
- H85: [After growth, old nodes kept the space of moved bodies (H85)](bugs/bug-H85-released-groups-never-compacted.md)
- H86: [Without a write quorum, each refused commit was stored 21 times (H86)](bugs/bug-H86-refused-commits-fill-bundle-log.md)
- H95: [A purge ended the download of a version that only a retention kept](bugs/bug-H95-purge-ends-download.md)
- H97: [One tenant's restore failed the date conditions of others](bugs/bug-H97-date-conditions-beside-a-restore.md)
- H105: [`mv --batched --overwrite` failed after it had moved every object](bugs/bug-H105-batched-move-with-overwrite.md)
- H106: [A restored cluster refused the restored version](bugs/bug-H106-restored-version-without-a-change.md)
- H115: [An idle cluster could keep the quota reservation of an undecided commit](bugs/bug-H115-idle-cluster-keeps-quota-reservation.md)
- H116: [A tenant's large lease blocked the prefix deletes of other tenants](bugs/bug-H116-lease-covers-foreign-tombstones.md)
- H125: [An S3 put across `cluster resume` got 400](bugs/bug-H125-upload-across-a-resumption.md)
- H130: [The replacement of a dead disk was refused for the journal retention (H130)](bugs/bug-H130-failed-replica-delays-handoff-audit.md)
- H131: [After transient read errors, a node that had to rewind never started again (H131)](bugs/bug-H131-empty-quarantines-block-rewind.md)
- H132: [A store that was quarantined during a canceled recovery was never restored (H132)](bugs/bug-H132-quarantine-of-canceled-recovery.md)
- H155: [A difference record may mark a replica that was just reset (H155, by reading)](bugs/bug-H155-difference-record-after-a-reset.md)
- H156: [The status said "recovering without them" although the return was refused (H156)](bugs/bug-H156-status-hid-a-refused-resumption.md)
- H157: [The status did not name the only correct replica when it was unreadable (H157)](bugs/bug-H157-status-hid-an-unreadable-only-replica.md)
- H160: [The restore of one prefix stopped the removal of all S3 date records and uploads](bugs/bug-H160-prefix-restore-stops-s3-expiry.md)
- H161: [`audit` refused two ordered times](bugs/bug-H161-audit-between-times.md)
- H162: [`usage --at` an alias was always unavailable](bugs/bug-H162-usage-at-an-alias.md)
- H165: [The sync recipe failed for good after a restore to a lower version](bugs/bug-H165-sync-recipe-after-restore.md)
- H166: [The browser recipe gave up after an unknown outcome, and resent at a quota](bugs/bug-H166-browser-recipe-retries.md)
- H167: [The sync recipe failed for good after the purge of one folder](bugs/bug-H167-sync-recipe-after-purge.md)
- H168: [A client loses a cluster whose known nodes are all replaced between two refreshes (partly fixed)](bugs/bug-H168-client-loses-replaced-nodes.md)
- H170: [A tenant's large lease blocked the erasures of other tenants, and all purges](bugs/bug-H170-lease-covers-other-erasures.md)
- H180: [The resend of a decided commit waited for the leases of others](bugs/bug-H180-resend-of-a-decided-commit-waits-for-leases.md)
- [A backfill waited for a version that its source could not reach](bugs/bug-backfill-waits-for-unreachable-version.md)
- [A bucket's token destroyed history without an audit record](bugs/bug-KS7-erasures-without-audit.md)
- [A clock step during the upgrade from 0.4.0 is missed in a copied data directory](bugs/bug-KW7-clock-step-without-file-times.md)
- [A purge left the names of deleted keys in the Raft log](bugs/bug-KS4-purge-leaves-key-names.md)
- [A put survived the deletion of its bucket if the journal could not be read](bugs/bug-KW8-put-outlasts-journal.md)
- [A replica that copied its ranges again refused retained versions](bugs/bug-reseeding-replica-refuses-retained-version.md)
- [A resumed leader collected the bodies of a revert](bugs/bug-resumed-leader-collects-reverted-bodies.md)
- [A rewound replica kept the retentions of dropped commits](bugs/bug-KL11-rewind-keeps-dropped-retentions.md)
- [A second look at the limits without a fix](inherent-limits-rechecked.md)
- [A state with an erased or purged object cannot be listed or reverted](bugs/bug-KH23-states-with-erased-objects.md)
- [A voter in a later term counted as ahead of a log that had its entries](bugs/bug-KH22-voter-in-a-later-term.md)
- [A write that was delayed as a whole replaced a newer one](bugs/bug-KL8-request-delayed-as-a-whole.md)
- [After a wrong forward step of the clocks, `--at TIME` selected an earlier state](bugs/bug-KW6-reversed-clock-step.md)
- [An audit record was lost with one disk](bugs/bug-KL14-audit-record-on-one-disk.md)
- [An import of long keys took a small node past its memory limit](bugs/bug-KC1-import-exceeds-memory.md)
- [CI10 and CI11: two intermittent test failures](bugs/bug-CI10-CI11-ballast-and-retention-races.md)
- [CI12: a planted defect was sometimes not caught](bugs/bug-CI12-planted-defect-races-the-power-cut.md)
- [CI7: two requests for a turn drew the same random ticket](bugs/bug-CI7-turn-ticket-collision.md)
- [CI8: a test probed its ports twice](bugs/bug-CI8-port-probed-twice.md)
- [CI9: the checker refused a correct `outcome_expired`](bugs/bug-CI9-lookup-of-a-foreign-id.md)
- [Displayed text that is not found, and text that nobody sees](bugs/bug-KW4-remaining-extraction-gaps.md)
- [Limits of leases and queues](bugs/bug-KH16-limits-of-range-leases.md)
- [Loosened tests, unchecked expected failures and untrue documents](bugs/bug-tests-and-documents.md)
- [Open finds, costs and checks of the fixes after 0.5.0](open-finds-0.6.0.md)
- [Purged words stayed in the index files](bugs/bug-KS4-purged-words-in-indexes.md)
- [Replies that differed from S3's](bugs/bug-KW12-s3-replies.md)
- [The backlog of an outage or an overload failed further transactions](bugs/bug-KH7-backlog-fails-after-an-outage.md)
- [The old cluster key undoes the revocation by a new one](bugs/bug-KS8-old-key-undoes-revocation.md)
- [`cluster resume` refused acknowledged versions](bugs/bug-resume-refused-kept-versions.md)
- [`cluster resume` suspended all tokens during an upgrade](bugs/bug-mixed-resume-suspended-tokens.md)
- KH14: [Text searches wait for a document that cannot be extracted yet](bugs/bug-KH14-text-search-waits-for-documents.md)
- CI13: [The fault tests hung on a mutex](bugs/bug-CI13-mutex-stops-the-simulated-clock.md)
- CI14: [A canceled renewal left a lock object in the bucket](bugs/bug-CI14-canceled-renewal-outlasts-the-release.md)
- W200: [A cluster that was being restored answered as healthy and empty](bugs/bug-W200-restore-verifies-behind-no-fence.md)
- W201: [A repeated flag silently used its last value](bugs/bug-W201-repeated-flag.md)
- W202: [The console blamed the wrong tenant, and kept the last tenant's path](bugs/bug-W202-console-misleads.md)
- W203: [An abandoned restore fenced the cluster again, and continued](bugs/bug-W203-abandoned-restore-continues.md)
- W204: [Exports, watches and statistics named purged keys](bugs/bug-W204-export-names-purged-keys.md)
- [A new base latency repeated the collapse that had preceded it](bugs/bug-new-base-repeats-the-collapse.md)
- [Callers that give up stop a hot folder](bugs/bug-abandoned-waiters-stop-a-folder.md)
- [The delay of the index tests no longer made a node lag](bugs/bug-reply-delay-without-effect.md)
- [Stubs on an old image blocked drains and decodings](bugs/bug-stale-stubs-block-drains.md)
- [An old image spreads purged chunks](bugs/bug-old-image-spreads-purged-chunks.md) (open)
- [A direct read of an isolated replica ignores a purge](bugs/bug-direct-read-ignores-a-purge.md) (open)
- [Three rare failures under the race detector](bugs/bug-three-rare-failures-under-the-race-detector.md)
