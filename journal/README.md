# Journal

One file for each design decision and each [bug](#bugs): the problem, the options with their numbers, what failed, and the choice.
Figures and names of tests here are history, taken at the commit that added them. The current figures are in
[docs/performance.md](../docs/performance.md).

| To learn | Read, in this order |
|---|---|
| Why Quire has this design | [Research](research.md), [baseline](baseline.md), [limits that no fix removes](inherent-limits.md) |
| What bounds its speed | [Where the time goes](where-the-time-goes.md), [roofline](roofline.md), [peers](peers.md), [59 machines](slow-hops.md), [300 machines](full-cluster.md) |
| How it handles contention and overload | [Hot folders](hot-folders.md), [range leases](range-leases.md), [congestion collapse](congestion-collapse.md) |
| How it survives old and lost disks | [Voter recovery](voter-recovery.md), [old configurations](old-configurations.md), [lost voters](lost-voters.md) |
| Why a search equals a scan | [Index builder](index-builder.md), [search queries](search-queries.md) |
| How it is checked | [History checker](history-checker.md), [promise check](promise-check.md), [upgrade check](upgrade-check.md) |

## Overview

- [Research: consensus-ordered optimistic certification](research.md)
- [Limits that no fix removes](inherent-limits.md)
- [Mechanisms and constants of release 0.5.0](mechanisms.md)
- [Which test confirms which promise](test-coverage.md)
- [Measurements of the S3 gateway, text search and history](interface-measurements.md)
- [Baseline](baseline.md)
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
- [Capacity of 0.5.0 on separate machines](release-clusters.md)
- [Why congestion became collapse](congestion-collapse.md)
- [Homes move off congested nodes](home-penalties.md)
- Figures of release 0.2.0 on [one machine](figures-0.2.0.md) and on [300](fleet-figures-0.2.0.md)
- [A spare bundle holder](spare-bundle-holder.md)
- [Bundles travel with the feed](feed-relay.md)
- [One pushed stream for each node](feed-stream.md), [slices of bundles](bundle-slices.md), and [their relays on gateways](slice-relays.md)
- [Costs of applying a commit](apply-costs.md)
- [A journal that refers to the bundle log](shared-bundles.md)
- [Disk bytes of a commit](disk-bytes.md)
- [When a hot tenant saturates its replicas](hot-replicas.md)
- [One client's latency](commit-latency.md)
- [The third sync](deferred-syncs.md)
- [One queue of range leases at the leader](range-leases.md)
- [Hot folders: a turn before the first snapshot](hot-folders.md)
- [Overload and hot folders](overload.md)
- [One admission mechanism](admission.md)
- [Busy neighbors](neighbors.md)
- [What a small commit waits for beside bulk work](bulk-yielding.md)
- [Manifests inline or by reference](inline-limits.md)

## Log and certifier

- [Extensible fields, and the time and principal of a commit](extensible-formats.md)
- [Consensus: threads, log and snapshots](consensus.md)
- [Voter recovery](voter-recovery.md)
- [Recovery without lost voters](lost-voters.md)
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
- [One read path: the gateway that owns the folder](read-owners.md)
- [Batches of reads, by storage node and by read round](read-batches.md)
- [Downloads over gRPC and JSON were compressed](interface-speeds.md)

## Blobs

- [Writing chunks and bundle batches](blob-write-path.md)
- [Bulk writes beside commits](bulk-writes.md)
- [Uploads as unary calls](uploads.md)
- [Resumable uploads](resumable-uploads.md)
- [Repair and collection of blobs](blob-healing.md)
- [Repair from nodes that may have lost data](repair-sources.md)
- [Ordering garbage collection against commits](leases.md)
- [Collecting chunks](garbage-collection.md)
- [Retained history](retained-history.md)
- [Sorted runs for history](history-runs.md)
- [Fewer disk writes for history](history-writes.md)
- [The audit log](audit-log.md)
- [History in backups](history-backup.md)

## Indexes and search

- [Index builder](index-builder.md)
- [Index tuning: CPU per commit and partition churn](index-tuning.md)
- [What indexes cost a commit in a fleet](index-cost-in-a-fleet.md)
- [Replaced index pages and the memory limit](index-memory-pressure.md)
- [The path index: a copy-on-write tree of slotted pages](path-index.md)
- [Text segments and query evaluation](text-segments.md)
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
- [Check of release 0.5.0 against its promises](release-check.md)
- [Reviews of changed tests and rules](test-reviews.md)
- [Upgrades from the real binaries of each release](upgrade-check.md)

## Bugs

A prefix gives the class: CI for an unreliable check, L for a loss, W for a wrong answer, C for a crash, SEC for security, H for a hang, and O for another broken promise.

- CI1: [A turn was granted at an expired version](bug-CI1-turn-at-expired-version.md)
- CI2: [A test counted a resent feed page as a second delivery](bug-CI2-bundle-counted-twice.md)
- CI3: [A test demanded no abort on cold connections](bug-CI3-abort-on-cold-connections.md)
- CI4: [The reference store kept a dead version](bug-CI4-dead-version-in-reference-store.md)
- CI5: [The race detector crashed on simulated timers](bug-CI5-race-detector-crash.md)
- CI6: [The fault tests nearly reached the default timeout](bug-CI6-test-timeout.md)
- L1: [A removal of the leader ended the quorum](bug-L1-removal-ends-quorum.md)
- L2: [A join retired a running member](bug-L2-join-retires-running-member.md)
- L3: [A move completed onto a removed node](bug-L3-move-onto-removed-node.md)
- L4: [A removal or a late drain lowered the fault tolerance](bug-L4-tolerance-falls-silently.md)
- L5: [Blob groups of a small cluster ignored hosts and zones](bug-L5-groups-ignore-hosts.md)
- L6: [Repair moved a majority of the votes to one host](bug-L6-votes-move-to-one-host.md)
- L7: [A commit was acknowledged with every copy on one host](bug-L7-commit-on-one-host.md)
- L8: [A cluster on too few hosts reported its stated fault tolerance](bug-L8-too-few-hosts.md)
- L9: [The status was healthy while copies shared a host](bug-L9-healthy-before-spread.md)
- L10: [`tolerated_failures` counted nodes that could not stand in](bug-L10-tolerated-failures-overstated.md)
- L11: [A transient read error deleted intact data](bug-L11-read-errors-delete-data.md)
- L12: [Damage to the last synced record passed for a torn tail](bug-L12-damaged-last-record.md)
- L13: [Commits without an id were guarded only in part](bug-L13-commits-without-an-id.md)
- L13: [A late blind write with an idempotency key undid a newer put](bug-L13-idempotent-blind-write.md)
- L13: [The late recursive copy of a killed `quire txn` undid a newer put](bug-L13-late-recursive-txn.md)
- L13: [A late request undid a newer acknowledged write](bug-L13-late-write.md)
- L13: [After one pause, a node refused the puts of a hot key indefinitely](bug-L13-pause-collapses-a-hot-key.md)
- L13: [A paused gateway committed abandoned writes](bug-L13-paused-gateway.md)
- L13: [A slow body hid a stall, and paced uploads were refused](bug-L13-slow-body-after-a-stall.md)
- L13: [A slow commit was refused for a write that preceded it](bug-L13-slow-commit-after-an-earlier-write.md)
- L13: [A put with a stalled body undid a token's delete of a partial name](bug-L13-stalled-body-and-partial-name.md)
- L13: [The guard against late writes missed stalls, and refused valid writes](bug-L13-stalls-and-false-refusals.md)
- L13: [Late writes at a starting node, and in the body of a commit](bug-L13-startup-and-commit-body.md)
- L13: [A late import replaced a file that the next import had found unchanged](bug-L13-unchanged-import.md)
- L14: [A backup update destroyed versions that it was not told to remove](bug-L14-backup-destroys-versions.md)
- L15: [Input was accepted and ignored](bug-L15-ignored-input.md)
- L15: [An S3 put without a length emptied its object, and trailers were applied unsigned](bug-L15-s3-length-and-trailer.md)
- L16: [A random schedule of old images once lost bodies](bug-L16-lost-bodies-in-random-images.md)
- L17: [An interrupted recovery shut out the voter with the newest commit](bug-L17-interrupted-recovery.md)
- L18: [A recovery stopped the only holders of data that it had retained](bug-L18-recovery-fences-holders.md)
- L19: [An image of a sole voter led a second cluster](bug-L19-seedless-image-forks.md)
- L20: [An emptied disk and an old image lost a commit](bug-L20-empty-disk-and-old-image.md)
- L20: [A damaged tail marker passed for a torn write](bug-L20-damaged-tail-marker.md)
- L26: [Configuration changes outside the Raft library's contract](bug-L26-unlogged-configuration-changes.md)
- L21: [Three gaps in the voter recovery rule](bug-L21-three-gaps-in-voter-recovery.md)
- L25: [Pebble continued after a fatal error](bug-L25-pebble-fatal-returned.md)
- L28: [A Go client's late `Put` undid another client's write](bug-L28-late-write-of-the-go-client.md)
- [A late transaction replaced another client's write](bug-late-transaction.md)
- L29: [One `--force` accepted both a lower fault tolerance and lost data](bug-L29-force-accepted-data-loss.md)
- L22: [A recovery ran beside later voters, and a stale node discarded their commits](bug-L22-recovery-beside-later-voters.md)
- [A rejoining voter lost acknowledged entries that it had not applied](bug-unapplied-log-overwritten.md)
- [A revert at the end of the read window committed a collected body](bug-revert-races-collection.md)
- L24: [An image of a one-node cluster served the clients of the grown cluster](bug-L24-image-from-before-growth.md)
- W1: [A restore in place kept the outcomes of commits that it removed](bug-W1-restore-keeps-outcomes.md)
- W2: [Any token without a prefix could import outcomes into a live store](bug-W2-import-forges-outcomes.md)
- W3: [A resolution at an old snapshot did not stop a chosen id](bug-W3-resolve-expired-chosen-id.md)
- L23, L27: [`backup` exited with 0 and left no usable copy](bug-L23-L27-backup-that-is-none.md)
- W21: [A killed restore served a part of the objects as the whole](bug-W21-partial-restore.md)
- [An ended restore fence hid retained versions, and backups dropped them](bug-restore-fence-hides-versions.md)
- [A restore added a version to each object, and changed S3 version ids](bug-restore-adds-a-version.md)
- W4: [A resend committed again under a new token, or after the restore of an old backup](bug-W4-resend-commits-twice.md)
- W4: [An idempotency key was compared by the wrong keys](bug-W4-written-keys-of-an-idempotency-key.md)
- W5: [An identical resend got `id_reused` or `no_space`](bug-W5-resend-refused.md)
- W6: [Token calls reported no effect after taking effect, and an unknown outcome named no id](bug-W6-unknown-effects.md)
- W7: [A resent S3 completion got another result](bug-W7-resent-completion.md)
- W8: [The date of a delayed write matched after a restore](bug-W8-delayed-write-across-backup.md)
- W8: [S3 date conditions missed a change within one second](bug-W8-shared-date.md)
- W8: [A clock step hid a write from a date that no gateway had recorded](bug-W8-unrecorded-date.md)
- W9: [If-Match missed a changed type on objects of release 0.2.0](bug-W9-if-match-old-type.md)
- W9: [A restore changed ETags and `Last-Modified`](bug-W9-restore-changes-etag.md)
- W10: [The function of Transact saw a stale snapshot](bug-W10-stale-attempt.md)
- W11: [A cluster that was refilled without a restore accepted its predecessor's versions](bug-W11-refilled-cluster-accepts-old-versions.md)
- W12: [A bucket vanished, and a listing hid an object](bug-W12-vanishing-bucket.md)
- W13: [Equal bytes and an equal type gave different hits](bug-W13-equal-bytes-equal-hits.md)
- W14: [Files were reported as indexed although their words were not found](bug-W14-displayed-text-missed.md)
- W15: [The console showed stale and unknown values as current](bug-W15-stale-console.md)
- W16, W18: [Escapes and Windows-1252 bytes hid words](bug-W16-W18-escapes-and-legacy-bytes.md)
- W17: [Chart labels and spreadsheet footers were not found](extraction-coverage.md)
- W19: [A filter in a query matched nothing](bug-W19-filter-syntax-matched-nothing.md)
- W20: [A partial upgrade advised a forced recovery](bug-W20-partial-upgrade.md)
- W22: [Three addresses of one machine counted as three hosts](bug-W22-one-machine-many-addresses.md)
- [C1: one commit of deep keys exhausted every voter](bug-C1-conflict-history-memory.md)
- [C2: copies within one commit expanded without a reservation](bug-C2-commit-expansion.md)
- [C3: a backlog of large commits exhausted replicas and voters](bug-C3-backlog-memory.md)
- C4: [Forwarded turn waiters exceeded the memory of their home](bug-C4-forwarded-turn-waiters.md)
- C4: [Commits that waited at a folder's home were charged to no budget there](bug-C4-forwarded-write-waits.md)
- [C4: watches and forwarded reads took memory without admission](bug-C4-watch-and-forwarded-read-memory.md)
- [C5: small reads of large descriptors exhausted a node](bug-C5-descriptor-read-memory.md)
- C6: [Unread S3 listings were outside the memory limit](bug-C6-unread-listings.md)
- C7: [Extraction, snippets and the keys of the index were outside the memory budget](bug-C7-index-memory.md)
- C7: [Peer frames and chosen ids were outside the memory budget](bug-C7-unbounded-memory.md)
- C8: [Transact panicked without commit gateways](bug-C8-transact-panic.md)
- SEC1: [Idle connections without a credential ended a node](bug-SEC1-idle-connections.md)
- SEC2: [A server ignored QUIRE_CLUSTER_KEY](bug-SEC2-ignored-key-variable.md)
- SEC2: [A token for `acme` read and deleted `acme-2/`](bug-SEC2-token-prefix-covers-other-tenant.md)
- SEC3: [A revoked token's connections stayed open](bug-SEC3-revoked-connections.md)
- SEC3: [An outage broke S3 downloads that were already buffered](bug-SEC3-token-check-breaks-download.md)
- SEC4: [A presigned URL from the future worked at once](bug-SEC4-future-presigned-url.md)
- SEC5: [A new cluster key silently breaks the listed tokens](bug-SEC5-new-cluster-key.md)
- SEC5: [A replacement token gained rights that no flag had stated](bug-SEC5-replacement-gains-rights.md)
- SEC6: [A token for metrics could delete every object](bug-SEC6-cluster-right-granted-objects.md)
- SEC7: [A presigned listing of one prefix listed the bucket](bug-SEC7-version-2-listing.md)
- SEC10: [Unread HTTP/2 responses exhausted a node](bug-SEC10-unread-responses.md)
- SEC8: [A forced recovery made a revoked token valid again](bug-SEC8-recovery-revives-token.md)
- [A forced recovery made a retired cluster key valid again](bug-recovery-revives-key.md)
- H1: [With one voter dead, a restart or a pause of another stopped the cluster](bug-H1-dead-voter-and-restart.md)
- H2: [A cluster whose data was intact got no leader](bug-H2-intact-data-without-a-leader.md)
- H3: [Partial connectivity stopped commits or searches](bug-H3-partial-connectivity.md)
- H4: [The S3 gateway needed its configured node](bug-H4-s3-seed-node.md)
- H5: [A stalled disk filled the other disks and blocked moves](bug-H5-stalled-member-blocks-peers.md)
- H5: [A damaged chunk on a stalled disk blocked moves](bug-H5-stalled-quorum-write.md)
- H6: [Deletes failed on full disks](bug-H6-deletes-on-full-disks.md)
- H6: [New nodes did not relieve full ones](bug-H6-full-disks.md)
- H6: [Scattered deletes on a nearly full disk stopped a node for good](bug-H6-scattered-deletes.md)
- H7: [Blob groups without enough complete members were never repaired](bug-H7-blob-repairs.md)
- H7: [Shard repairs that were slow or did not start](bug-H7-shard-repairs.md)
- H8: [Locks on disjoint prefixes starved a write that spans them](bug-H8-disjoint-locks.md)
- H8: [A cut link between two gateways defeated a prefix lock](bug-H8-lock-across-a-cut-link.md)
- H8: [Waits for prefix locks exhausted the retry timeout](bug-H8-lock-waits-and-order.md)
- H8: [Overlapping prefix locks starved plain writers](bug-H8-overlapping-locks.md)
- H8: [A recursive move livelocked with a writer in a subfolder](bug-H8-recursive-move-livelock.md)
- H8: [A move livelocked with recursive deletes of unrelated keys](bug-H8-tombstone-livelock.md)
- [H9: pins that came too late or were refused](bug-H9-late-and-refused-pins.md)
- H9: [A pinned folder became unreadable after many rewrites](bug-H9-pinned-read-of-rewritten-folder.md)
- [H10: transfers timed out while their bytes flowed](bug-H10-slow-transfers-time-out.md)
- H11: [Compression pushed a gRPC response over 4 MiB](bug-H11-compression-exceeds-grpc-limit.md)
- H11: [One S3 folder marker made export write nothing](bug-H11-folder-marker-export.md)
- [H11: watch events and gRPC replies above the message limits](bug-H11-large-watch-events-and-grpc-replies.md)
- H12: [A drain during PDF uploads failed searches with a minimum version](bug-H12-drain-to-a-cold-extractor.md)
- H12: [A body that a forced removal lost blocked text searches for good](bug-H12-lost-body-blocks-text-search.md)
- H12: [One tenant's unindexed bodies stopped text search for a whole partition](bug-H12-one-body-stops-a-partition.md)
- H13: [Two small workbooks stopped all extraction on a node](bug-H13-workbook-blocks-extraction.md)
- H14: [One renewed upload stopped the collection of all later chunks](bug-H14-renewed-upload-stops-collection.md)
- H14: [One tenant's turn waiters failed another's calls](bug-H14-turn-waiters-fail-other-tenants.md)
- [H15: calls that did not fail over](bug-H15-failover-gaps.md)
- H15: [A hot tenant's transactions failed at peak](bug-H15-hot-tenant-failures.md)
- H15: [A neighbour's terms can time out a prefix query](bug-H15-prefix-terms-of-a-neighbour.md)
- H15: [A record of 64 ranges delayed all commits, and large commits had no deadline](bug-H15-slow-and-unbounded-commits.md)
- O1: [A removal right after a drain dropped the change journal](bug-O1-drain-drops-journal.md)
- O1: [One failed write erased the change journal](bug-O1-failed-journal-write.md)
- O2: [Concurrent readiness probes failed late](bug-O2-late-errors-without-a-leader.md)
- [A node without a leader took up to 14 s to refuse](bug-late-refusals.md)
- O2: [A token's calls failed late without a leader](bug-O2-token-calls-without-a-leader.md)
- O3: [S3 refused valid requests, and uploads did not expire on full disks](bug-O3-refused-s3-requests.md)
- O4: [The documents contradicted each other](bug-O4-contradictory-documents.md)
- O5: [The history checker was looser than the manual](bug-O5-loose-history-checker.md)
- [A test binary ran its whole suite again as the text extractor](bug-CI-extractor-runs-the-tests.md)
- [`TestPowerLossResumesFromJournal` failed in 2% of its runs](bug-CI-index-status-read-twice.md)
- P83: [Forwarded reads of all principals had one share of the turn slots](bug-P83-forwarded-reads-share-turn-slots.md)
- [The advice for two histories destroyed objects that both had](bug-advice-for-two-histories.md)
- [A backup during a restore's verification saved an empty version](bug-backup-during-restore-verification.md)
- [Backups and restores that met each other, a bad disk or another client](bug-backup-during-restore.md)
- [A backup of a 0.2.0 cluster renamed the old backup's files, and then failed](bug-backup-migrates-before-failing.md)
- [Each update of a backup added a pack for each full pack that it inserted into](bug-backup-packs-multiply.md)
- [A snapshot that was closed during an election kept its pin](bug-closed-snapshot-keeps-its-pin.md)
- [An S3 completion dropped a part that had just been replaced](bug-completion-ignores-replaced-part.md)
- [An object that a small body replaced kept its space for hours](bug-core-4-truncated-object-keeps-space.md)
- [Many open snapshots stopped all commits](bug-core-5-open-snapshots-stop-commits.md)
- [A crash in a shared zone delayed commits by over 2 s](bug-crash-in-shared-zone.md)
- [A stalled node blocked the drain of another](bug-disks-4-stalled-disk-blocks-drain-of-other-node.md)
- [With the endpoints of two clusters, chance selected the cluster](bug-endpoints-of-two-clusters.md)
- [An export to FUSE was not synced](bug-export-unsynced-on-fuse.md)
- [A failed sync of another file was reported as damage of the chunk index](bug-false-index-damage-after-failed-sync.md)
- [The Go client and HTTP DELETE wrote hidden keys](bug-go-client-writes-hidden-keys.md)
- [User requests could name hidden keys](bug-hidden-keys-accepted.md)
- [Text answers went back to an old version](bug-index-1-rebuild-switch-rewinds-answers.md)
- [A rebuild changed the hits after a lost body was stored again](bug-index-4-lost-duplicate-differs-after-rebuild.md)
- [A split near the memory limit evicted its parts](bug-index-5-split-doubles-content-table.md)
- [Index files and large deletes used up the reserve](bug-indexes-and-deletes-use-up-the-reserve.md)
- [An index recovery kept asking a node with a stalled disk](bug-index-recovery-retries-stalled-source.md)
- [A failed sync of an index file stopped the node](bug-index-sync-error-stops-node.md)
- [One tenant's large text queries got another's refused](bug-large-text-queries-unfair.md)
- [A node that died with a damaged pack needed a forced removal](bug-last-1-dead-node-with-damaged-pack-needs-force.md)
- [Damaged record headers on two nodes left the cluster unhealthy](bug-last-2-two-damaged-headers-never-heal.md)
- [A crash after growth deleted a pack that returns EIO](bug-last-3-crash-after-growth-deletes-unreadable-pack.md)
- [A persisted index could list segments that its content table did not know](bug-lead-content-table-older-than-segments.md)
- [Three leads in the S3 gateway and the restore](bug-lead-s3-gateway-and-restore.md)
- [Prefix locks had no total limit, and waits for turns had no principal](bug-locks-1-shares-of-principals.md)
- [A leaderless survivor kept `quire-s3` from the restored cluster](bug-manual-3-s3-gateway-never-reconnects.md)
- [`QuireNoLeader` never fired with the manual's scrape configuration](bug-manual-4-no-leader-alert-never-fires.md)
- [A put on a minority of the nodes ended with an unknown outcome](bug-manual-5-minority-put-is-not-refused.md)
- [One broken link and a restart of the leader stopped the cluster](bug-members-1-broken-link-and-dormancy.md)
- [A short pause put new writes into one zone](bug-members-1-pause-puts-writes-in-one-zone.md)
- [A damaged log and an old image lost commits](bug-members-2-damaged-log-and-old-image.md)
- [The history that the operator had given up prevailed](bug-members-2-wrong-history-prevails.md)
- [A load balancer in `--join` blocked the restart of a sole voter](bug-members-3-balancer-seed-blocks-restart.md)
- [One damaged voter can leave three running nodes without a leader](bug-members-4-damaged-longest-log.md)
- [Short pauses add permanent blob groups](bug-members-5-pauses-add-blob-groups.md)
- [A missing voter directory counted as an intact, empty log](bug-members-6-missing-voter-directory.md)
- [A voter behind a firewall never became dormant](bug-members-6-undialable-voter-never-dormant.md)
- [Six small defects of membership](bug-membership-refusals-and-delays.md)
- [memory-1 and memory-2: a remote replica never received a watch's size limit](bug-memory-1-remote-watch-size-limit.md)
- [Chunk reads took a holder past its memory](bug-memory-1-unwritten-peer-responses.md)
- [A replica on a full disk never recovered](bug-memory-2-full-minority-never-recovers.md)
- [memory-3: concurrent reads of large history records exhausted replicas](bug-memory-3-history-block-memory.md)
- [memory-6: the replay of large journal blocks exhausted every node](bug-memory-6-journal-replay-memory.md)
- [A power loss at the end of a forced recovery ended the cluster](bug-operator-1-power-loss-during-recovery.md)
- [A forced recovery left two leaders](bug-operator-2-recovery-leaves-two-leaders.md)
- [A crash during a replacement ended the cluster](bug-operator-3-crash-during-a-replacement.md)
- [A fenced node called a possible recovery impossible](bug-operator-5-fenced-node-refuses-recovery.md)
- [A text search that was paged across an upgrade mixed two rankings](bug-page-token-across-upgrade.md)
- [The replacement of an unknown token covered every key](bug-unknown-replacement-grants-whole-store.md)
- [A restore in place refused the tokens of its own cluster](bug-restore-in-place-refuses-own-tokens.md)
- [One tenant's metadata made every backup fail](bug-backup-read-too-large.md)
- [`import --skip-invalid` stopped at a deleted file](bug-import-stops-at-deleted-file.md)
- [An upgrade step made the last backup unusable for the earlier release](bug-upgrade-step-prevents-rollback.md)
- [A restore that was interrupted in its last commit could not be resumed](bug-restore-interrupted-in-last-commit.md)
- [A key dependency inside a read range missed a recursive delete](bug-key-dependency-inside-a-read-range.md)
- [A later upload part reported a lease that it did not have](bug-part-reports-false-lease.md)
- [A pause during a restore turned committed ids into aborted ones](bug-paused-import-aborts-committed-ids.md)
- [A pin retains whole files after deletes on a full disk](bug-pin-retains-files-of-a-full-disk.md)
- [Four defects of the fixes for full disks, seeds, drains and connectivity](bug-placement-1-4-defects-of-the-placement-fixes.md)
- [A restart of the voters forgot that a stopped node had the only copy](bug-placement-5-restart-forgets-unreadable-data.md)
- [An HTTP write across a version jump got outcome_expired](bug-put-gets-outcome-expired.md)
- [A put outlived the deletion of its bucket](bug-put-survives-bucket-recreation.md)
- [Resumed watches fell behind until `journal_truncated`](bug-record-2-resumed-watch-never-catches-up.md)
- [Transient read errors on two followers ended the cluster](bug-record-3-read-errors-end-the-cluster.md)
- [A trial hedge timed out on a faster link](bug-record-4-trial-hedge-times-out.md)
- [A test of forced recovery assumed that a member had applied the last commit](bug-recovery-test-assumes-an-applied-commit.md)
- [A restart made a reachable voter dormant, or hid unreadable data](bug-restart-loses-vote-or-damage-flag.md)
- [A node restarted without its cluster key served every local caller as root](bug-restart-without-key-serves-as-root.md)
- [A restore kept the wrong S3 records, and lost the right ones](bug-restore-and-hidden-records.md)
- [An interrupted restore could not finish, or misreported its effect](bug-restore-cannot-finish.md)
- [A restore into an earlier release never finished](bug-restore-into-earlier-release.md)
- [An earlier release opened an upgraded directory and dropped commits](bug-rollback-discards-commits.md)
- [Buckets without an id were revived or vanished](bug-s3-buckets-without-an-id.md)
- [A test of the S3 buffers depended on the machine's speed](bug-s3-buffer-test-depends-on-speed.md)
- [A completion refused an upload whose parts were accepted](bug-s3-completion-refuses-valid-upload.md)
- [An S3 delete retried for 30 s and blocked its key](bug-s3-delete-blocks-its-key.md)
- [Concurrent S3 deletes exceeded the gateway's memory](bug-s3-deletes-exceed-buffers.md)
- [After a restore, a put could destroy a numbered S3 version](bug-restore-unnumbers-versions.md)
- [Second readings and anchors removed words from the index](bug-search-1-4-alternative-readings.md)
- [Mail parsing dropped lines, decoded text twice and copied each level](bug-search-2-3-mail-text.md)
- [A rebuild with 400,000 top-level prefixes exhausted memory](bug-search-5-queue-for-each-tenant.md)
- [A tenant with pending documents did not advance behind an older backlog](bug-search-6-tenant-behind-older-backlog.md)
- [Fixes of the extraction missed other text](bug-search-extraction-regressions.md)
- [A metadata filter lost matches beside another search](bug-metadata-filter-loses-matches.md)
- [A refused run of `restore` let `backup --keep` remove the version of another run](bug-second-restore-releases-hold.md)
- [An interrupted initialization left no leader](bug-shards-1-interrupted-init.md)
- [A token with the prefix `/` reached other tenants' date records](bug-slash-token-reads-hidden-records.md)
- [A holder's slow link failed nearly all downloads](bug-slow-holder-link-fails-downloads.md)
- [Requests that were queued for slow peers exceeded the memory](bug-queued-requests-exceed-memory.md)
- [Paused peers stopped all downloads for a minute](bug-storage-1-paused-peers-hold-the-response-budget.md)
- [A replica that emptied its store on a full disk was never replaced](bug-storage-2-full-replica-is-never-replaced.md)
- [A legal search page got `too_large`](bug-storage-3-search-charged-for-every-partition.md)
- [A voter without any free space blocked a start of all voters](bug-storage-4-full-voter-blocks-cold-start.md)
- [A sweep skipped a chunk that a compaction had just relocated](bug-sweep-skips-relocated-chunk.md)
- [An unreadable journal counted as truncated](bug-unreadable-journal-counts-as-truncated.md)
- [A stall ended a busy Go client's commits for good](bug-unresolved-commits-collapse.md)
- [A node that caught up called a past time future](bug-past-time-called-future.md)
- [A new object inherited the history of a moved one](bug-new-object-inherits-origin.md)
- [No storage node rejoined after a recovery from the image of a replaced voter](bug-third-1-recovery-strands-storage-nodes.md)
- [A recovery discarded an acknowledged commit that its log retained](bug-third-2-acknowledged-retained-commit-is-discarded.md)
- [Transfers stayed on a node with a slow link](bug-transfers-1-no-hedge-at-one-slow-node.md)
- [SnapshotAt refused a version that a narrower pin kept](bug-transfers-2-snapshot-at-refuses-pinned-version.md)
- [The client bypassed a connection wrapper of Config.Dial](bug-transfers-3-dial-wrapper-is-bypassed.md)
- [ReadBody over gRPC returned less than its released default](bug-transfers-4-grpc-read-body-is-short.md)
- [Transact resent a slow commit without a bound](bug-transfers-5-slow-commit-retries-forever.md)
- [A distant client could not renew its pins in time](bug-transfers-6-renewal-slots-lose-pins.md)
- [A stalled successor, and a leader that stayed dormant](bug-unfit-successor-and-dormant-leader.md)
- [No tool named the object whose body was unreadable](bug-unreadable-body-has-no-name.md)
- [The handle of a slow HTTP upload expired early](bug-upload-lease-of-a-slow-post.md)
- [A compaction discarded a damaged log before its repair](bug-voters-1-compaction-discards-damaged-log.md)
- [The advice for two histories destroyed objects that both had](bug-voters-advice-destroys-shared-objects.md)
- [Commits of later voters were discarded at their first contact with a recovery](bug-voters-later-commits-discarded-at-contact.md)
- [Storage nodes with a stale map gave up a history that still had voters](bug-voters-stale-map-follows-other-history.md)
- [Three effects of a forced removal on searches](bug-voters-forced-removal-and-searches.md)
- [A forced voter dropped its recovery, and led the other history's voters](bug-voters-forced-voter-drops-its-recovery.md)
- [An import that waited for space flooded the log, and its stall was rarely reported](bug-waiting-import-hides-its-stall.md)
- [Waiting parts of HTTP uploads delayed each other](bug-waiting-parts-hold-memory.md)
- [Intact objects counted as damaged after the segment of a lost body was deleted](bug-watch-1-stored-body-stays-damaged.md)
- [A split refuses the text searches of a tenant with a backlog](bug-watch-2-split-refuses-a-tenant-with-a-backlog.md)
- [Two unsafe writes after a forced removal](bug-writes-after-a-forced-removal.md)
- [A committed id was refused or reported as aborted after a restore](bug-wrong-outcomes-after-restore.md)
- [`export` made a private file readable by all](bug-export-widens-permissions.md)
- [A canceled `Connect` did not match `context.Canceled`](bug-canceled-connect-is-unavailable.md)
- [A Go client's late write passed its own newer write](bug-late-write-of-a-read-key.md)
- [A restore that resumed after its comparison undid a delete](bug-resumed-restore-undoes-delete.md)
- [A slow `txn` with a snapshot expired between two validations](bug-slow-txn-expires-between-validations.md)
- [A running node committed beside a new `follow-history` file](bug-running-node-ignores-choice-file.md)
- [A voter that another history had removed was told to empty its directory](bug-removed-voter-told-to-empty.md)
- [The forced removal of a node with unreadable data recorded no loss](bug-forced-removal-of-unreadable-data.md)
- [A new blob group on a dead node blocked its removal](bug-new-group-on-a-dead-node.md)
- [A retirement before its rotation reported success](bug-retire-before-rotation.md)
- [A change of the voters stayed pending after a staggered host outage](bug-vote-moves-to-stopping-node.md)
- [Forked processes of a Python client read each other's responses](bug-python-client-after-fork.md)
- [The TypeScript client removed a leading U+FEFF from keys](bug-typescript-client-drops-byte-order-mark.md)
- [A stalled S3 copy of a version got 400](bug-stalled-copy-of-a-version.md)

## Bugs of release 0.5.0

- L30: [One wrong replica made the collector delete every body (L30)](bug-L30-wrong-replica-deletes-bodies.md)
- L31: [A purge and a restart truncated the change journal (L31)](bug-L31-purge-truncates-journal.md)
- L32: [Nodes of one machine counted as separate hosts while a member was down (L32)](bug-L32-hosts-not-merged.md)
- L33: [A start on unmounted volumes retired the only copies (L33)](bug-L33-late-mount-retires-only-copies.md)
- L34: [A stale replica let a revert commit collected bodies (L34)](bug-L34-stale-replica-reverts-collected-bodies.md)
- L35: [Two drains left the change journal on one node (L35)](bug-L35-drains-leave-one-journal-copy.md)
- L36: [A stale address made an intact voter count as lost](bug-L36-stale-address.md)
- L37: [An empty disk and an old image lost acknowledged commits](bug-L37-empty-disk-and-old-image.md)
- L38: [A return without a voter assigned lost versions again](bug-L38-versions-assigned-twice.md)
- L39: [Dropped commits were not readable](bug-L39-dropped-commits-unreadable.md)
- L40: [A backup after a recovery omitted retained versions](bug-L40-backup-after-recover.md)
- L41: [An erasure had no version](bug-L41-erasure-without-version.md)
- L42: [A backup claimed history that it lacked](bug-L42-retention-removed-during-backup.md)
- L43: [A write inside a bucket ignored a change of its versioning](bug-L43-write-ignores-versioning-change.md)
- L44: [A listing of versions repeated a key after a deleted `null` version](bug-L44-listing-repeats-after-null.md)
- L45: [A numbered version became `null`](bug-L45-numbered-version-becomes-null.md)
- L46: [Removing a retention under a wider one erased its history](bug-L46-wider-retention-lacks-history.md)
- L47: [The ninth outage expired history early](bug-L47-ninth-outage.md)
- L48: [A resent write outlived the backup's lock](bug-L48-write-outlives-lock.md)
- L49: [A proxy's 404 made an update destroy the previous snapshot](bug-L49-proxy-404-destroys-snapshot.md)
- L50: [`--keep` removed the last good snapshot](bug-L50-keep-removes-last-good-snapshot.md)
- L51: [A prune removed parts of the log that were still needed](bug-L51-prune-removes-needed-log.md)
- L52: [Updates on S3 never wrote a missing body of the history again](bug-L52-missing-history-body.md)
- L53: [`--verify` called an intact file damaged after a network error](bug-L53-network-error-as-damage.md)
- L54: [A follower logged a whole restore as ordinary commits, and joined a reverted cluster to its lost history](bug-L54-follower-joins-histories.md)
- L55: [A follower lost instants at SIGTERM, at a restart and after a key rotation](bug-L55-follower-loses-instants.md)
- L56: [A chosen id committed twice after a restore from the log](bug-L56-resend-after-log-restore.md)
- L57: [A second run of a restore began it again](bug-L57-repeated-restore.md)
- L58: [A backup saved a half-restored prefix as an ordinary state](bug-L58-backups-lack-fences.md)
- L59: [A whole restore erased retained history without a question](bug-L59-restore-erases-history.md)
- L60: [`purge` asked nothing without a terminal, and took a partial name](bug-L60-purge-without-terminal.md)
- L61: [`restore --into` without `--prefix` copied every tenant](bug-L61-restore-into-without-prefix.md)
- L62: [`--keep 1m` meant a minute](bug-L62-keep-month-suffix.md)
- L63: [An abandoned `Commit` with an id replaced a newer write](bug-L63-late-commit-with-id.md)
- L64: [Python and TypeScript continued in another cluster](bug-L64-client-in-another-cluster.md)
- L65: [The console's restore lost the current version without a warning](bug-L65-console-restore-without-retention.md)
- L66: [A repeated upload stored only the remainder of its file](bug-L66-repeated-upload.md)
- L67: [The loss of a log's last segments went unreported](bug-L67-lost-end-of-a-log.md)
- L68: [A log continued a snapshot that a recovery had dropped](bug-L68-log-continues-dropped-snapshot.md)
- L69: [A prune removed the snapshot of a restore that began while it ran](bug-L69-prune-removes-held-snapshot.md)
- L78: [Go committed an empty body when a stream was uploaded again after a conflict](bug-L78-empty-upload-after-conflict.md)
- L80: [A whole restore undid an acknowledged purge](bug-L80-restore-undoes-purge.md)
- L81: [The delete of an absent version removed the current object](bug-L81-version-delete-removes-unversioned-object.md)
- L82: [A shorter lifecycle erased history under a wider retention from before the upgrade](bug-L82-lifecycle-under-earlier-retention.md)
- L85: [A move dropped a shard's whole change journal if that was over half of its limit](bug-L85-move-truncates-journal.md)
- L86: [A lost end of the bundle log passed for a torn tail (L86, partly fixed)](bug-L86-lost-bundle-tail-unreported.md)
- L87: [Two wrong replicas copied from each other, and the collector swept with their marks (L87, W85)](bug-L87-two-wrong-replicas.md)
- L92: [On an idle cluster, an aborted commit kept purged bytes in the bundle log (L92)](bug-L92-aborted-commit-keeps-purged-bytes.md)
- L93: [Voters that knew of a resumption skipped the dormant voter that it had counted (L93)](bug-L93-stored-resumption-skips-dormant-voter.md)
- L94: [The only correct replica was retired without `--accept-data-loss` (L94)](bug-L94-only-correct-replica-is-retired.md)
- L95: [A restore dropped the history that an outage had extended](bug-L95-restore-forgets-outages.md)
- L96: [Removing an enclosing retention erased the history of a nested one](bug-L96-nested-retention-inherits-nothing.md)
- L97: [A batched revert without a retention lost moved objects if it stopped](bug-L97-stopped-revert-loses-moved-objects.md)
- L100: [`--keep` removed the only copy of the commits that a revert had dropped](bug-L100-keep-removes-reverted-history.md)
- L101: [A late DELETE removed the manifest that a restore held](bug-L101-late-delete-of-manifest.md)
- L116: [A drain dropped the only correct replica, which was then removed (L116)](bug-L116-move-drops-only-correct-replica.md)
- L117: [A leader counted a dormant voter that had missed the resumption (L117)](bug-L117-unnamed-dormant-voter-is-counted.md)
- L125: [The log was trimmed past the only correct replica (L125)](bug-L125-log-trimmed-past-only-correct-replica.md)
- L130: [A new identity inherited the copy of an interrupted rewind (L130)](bug-L130-stale-rewind-copy-is-inherited.md)
- L131: [The log was trimmed past the only correct replica during read errors (L131)](bug-L131-log-trimmed-past-unreadable-replica.md)
- L132: [A new leader with a stale report trimmed the log past the only correct replica (L132)](bug-L132-stale-report-ends-the-wait.md)
- L135: [The purge of an unused prefix cut a long retention to an enclosing short one](bug-L135-bounded-purge-shortens-a-retention.md)
- L140: [A follower continued its log on a reverted cluster that had idled at the last saved version](bug-L140-follower-continues-reverted-log.md)
- SEC11: [Repeated purges erased nothing](bug-SEC11-repeated-purge.md)
- SEC12: [An encrypted backup left plaintext in `$TMPDIR`, and named a restored prefix](bug-SEC12-backup-leaves-plaintext.md)
- SEC13: [The privileges of a restore outlived it](bug-SEC13-restore-privileges.md)
- SEC14: [A deleted and purged tenant left its uploads and share links](bug-SEC14-offboarding-leaves-data.md)
- SEC15: [The audit log stored a secret that was passed to `token revoke`](bug-SEC15-audit-log-stores-secret.md)
- SEC16: [Expired tokens worked after an outage, and beside a stalled disk](bug-SEC16-expired-token-works.md)
- SEC17: [Tokens got rights that nobody gave](bug-SEC17-unstated-rights.md)
- SEC18: [A second `rotate-key` reported success and activated nothing](bug-SEC18-second-rotation.md)
- SEC19: [Tenants with an equal `turn_id` shared a lease](bug-SEC19-shared-turn-id.md)
- SEC20: [Connections without a credential took a node to twice its memory limit](bug-SEC20-anonymous-connection-memory.md)
- SEC21: [A resumption left a copy that no purge erased, and that could fill the disk](bug-SEC21-H44-copy-of-an-uncommitted-tail.md)
- SEC26: [A purge left the keys and digests of completed uploads](bug-SEC26-purge-keeps-receipts.md)
- SEC28: [A slower run of a whole restore left replaced bodies under hidden keys](bug-SEC28-slower-restore-leaves-bodies.md)
- SEC32: [A few hundred large headers without a credential closed other handshakes](bug-SEC32-large-headers-close-handshakes.md)
- C9: [After a purge on full disks, no node started again (C9)](bug-C9-purge-on-full-disks-prevents-start.md)
- C10: [A recursive delete under a retention exhausted every replica's memory (C10)](bug-C10-retained-delete-exhausts-memory.md)
- C11: [History, usage and audited calls ran outside the memory limit](bug-C11-calls-outside-admission.md)
- C12: [The documented number of tokens kept a small voter above its memory limit](bug-C12-token-memory.md)
- C15: [A panic in an index builder ended the node](bug-C15-builder-panic.md)
- C17: [A replay on a full disk stopped its node (C17)](bug-C17-replay-on-full-disk-stops-node.md)
- C22: [Versioning rules had no limit, and their horizons were one message](bug-C22-unbounded-versioning-rules.md)
- C24: [A restore imported more tokens than a node's memory holds](bug-C24-restore-imports-too-many-tokens.md)
- W23: [A gateway that resumed from a pause backdated writes (W23)](bug-W23-paused-gateway-backdates-writes.md)
- W24: [An old image skipped a dormant voter that had been resumed](bug-W24-resumed-dormant-voter.md)
- W25: [Retained objects were unreadable by time or version id after a recovery](bug-W25-past-unreadable-after-recover.md)
- W27: [Erased and purged versions were read and reverted](bug-W27-erased-version-is-read.md)
- W28: [A resent batch of a revert skipped 10,000 objects](bug-W28-resent-revert-batch.md)
- W29: [A batched revert of a move stopped at the quota for good](bug-W29-batched-revert-at-quota.md)
- W30: [A revert to a mistyped version said that it may have committed](bug-W30-revert-to-foreign-version.md)
- W31: [S3 version ids changed, were missing or were duplicated](bug-W31-version-ids-change.md)
- W32: [A conflict between erasures was a 500](bug-W32-erasure-conflict-is-internal.md)
- W33: [Writes through one node exceeded a quota after an unknown outcome](bug-W33-quota-after-unknown-outcome.md)
- W35: [A restore from the log revived erased S3 versions](bug-W35-restore-revives-versions.md)
- W36: [`--at` selected a wrong state](bug-W36-time-selects-wrong-state.md)
- W37: [A copy by `aws s3 sync` restored an old state](bug-W37-copy-keeps-stale-manifest.md)
- W38: [A prefix restore recreated a bucket without its settings](bug-W38-prefix-restore-omits-bucket-settings.md)
- W39: [Five ways around the fence of a restore](bug-W39-part-served-as-whole.md)
- W40: [An empty destination wrote to the store's root, and `1,5MB` was 15 MB](bug-W40-empty-and-ambiguous-arguments.md)
- W41: [A node ignored the fields of a newer client](bug-W41-ignored-fields.md)
- W42: [A Go transaction did not read its own move after `EraseVersion`](bug-W42-move-after-erasure.md)
- W43: [Superscripts, drop caps and separate accents split or joined words](bug-W43-split-and-joined-words.md)
- W44: [Encoded headers, leading lines and color codes hid words](bug-W44-undecoded-text.md)
- W45: [`**/` beside a brace missed keys, and `NOT` omitted objects without indexed text](bug-W45-globstar-and-negation.md)
- W46: [The console restored an older body than the last deleted one](bug-W46-console-restores-older-body.md)
- W47: [Wrong and stale views of the console](bug-W47-W49-H40-console.md)
- W49: [`index status` counted more objects than `quire usage`](bug-W49-index-object-count.md)
- W51: [Python's `close()` hid the unknown outcome of a commit](bug-W51-close-hides-unknown-outcome.md)
- W52: [A move lost `moved_from`](bug-W52-moved-from.md)
- W53: [After one call of `FinalizeUpgrade`, no node could go back, and the status did not say so](bug-W53-interrupted-finalization.md)
- W54: [`mv --batched` of a mistyped source exited with 0](bug-W54-batched-move-of-absent-source.md)
- W55: [A leader of 0.5.0 refused the versions that a resumption had kept](bug-W55-mixed-resume-refuses-versions.md)
- W56: [`restore --at TIME` omitted aborts from before that time](bug-W56-restore-at-time-omits-aborts.md)
- W57: [A restore reported a committed id as aborted, and never finished](bug-W57-dropped-abort-beside-commit.md)
- W60: [An id that was aborted after the log's last commit committed after a restore](bug-W60-log-omits-last-aborts.md)
- W61: [An empty retention table lost its undo log](bug-W61-empty-table-drops-undo-log.md)
- W73: [A transaction that began during a prefix restore read a half-restored state](bug-W73-transaction-reads-half-restored-state.md)
- W74: [A transfer left a new nested retention with a horizon before its rows](bug-W74-transfer-misses-nested-horizon.md)
- W78: [Diagonal PDF text lost its periods and commas](bug-W78-diagonal-pdf-punctuation.md)
- W79: [Text that quoted a small PDF file lost its own words](bug-W79-quoted-pdf-hides-text.md)
- W80: [All ambiguous boundaries of a passage were inverted together](bug-W80-boundaries-flip-together.md)
- W81: [A letter in a fallback font split its word in a PDF file](bug-W81-fallback-font-splits-words.md)
- W82: [A hyphen within a PDF line created a word](bug-W82-suspended-hyphen-creates-word.md)
- W83: [A comment hid the boundaries at its anchor, and a wrong label garbled UTF-8 file names in mail](bug-W83-comment-anchors-and-mail-labels.md)
- W84: [A replica that 0.5.0 had made empty kept answering `not_found` (W84)](bug-W84-emptied-replica-not-detected.md)
- W87: [A phrase matched across two readings of a passage](bug-W87-phrases-match-across-readings.md)
- W88: [A superscript in a PDF line left its fallback-font words split](bug-W88-superscript-defeats-line-sort.md)
- W89: [A phrase matched across the main text and the text appended to it](bug-W89-phrases-match-across-appended-text.md)
- W95: [A get through a node of 0.5.0 stated an id that no version has](bug-W95-get-beside-delete-on-earlier-release.md)
- W105: [A prune removed the aborts that followed a retained snapshot](bug-W105-prune-removes-last-outcomes.md)
- W106: [A node exceeded a quota after the restore of a prefix](bug-W106-quota-omits-restored-objects.md)
- W107: [`rotate-key` reported a key as active that no node had](bug-W107-rotation-reports-an-absent-key.md)
- W115: [Words with hidden text inside, words after color codes in HTML, and late mail were missed](bug-W115-words-at-hidden-text-and-color-codes.md)
- W125: [The rule for drop caps moved capitals between rotated PDF words](bug-W125-drop-cap-rule-in-rotated-text.md)
- W126: [The console reported a committed restore as aborted](bug-W126-console-reports-committed-restore-as-aborted.md)
- W127: [A search that ended with a restore returned a part of it](bug-W127-search-within-an-ending-restore.md)
- W128: [A quoted message made the scripts of a page match, and large text `too_large`](bug-W128-quoted-mail-in-html-and-large-text.md)
- W129: [Words of stacked PDF text, and phrases across rotated lines, were missed](bug-W129-rotated-and-stacked-pdf-text.md)
- W135: [Replicas that were recorded as lacking keys still answered reads (W135)](bug-W135-lacking-replica-answers-reads.md)
- W140: [`--at 0001-01-01T00:00:00Z` selected the latest state](bug-W140-zero-time-selects-latest.md)
- W155: [The manual said that voters hold no data (W155)](bug-W155-voters-hold-bundles.md)
- W160: [`ListChanges` at a stated snapshot listed erased and purged objects](bug-W160-changes-at-a-stated-snapshot.md)
- W161: [A retention of a versioned bucket keeps history from before the versioning](bug-W161-versioned-bucket-keeps-earlier-history.md)
- W162: [The console looked for a key's last object in one page of versions](bug-W162-console-reads-one-page-of-versions.md)
- W163: [A key that was overwritten during a query had no versions](bug-W163-overwritten-key-has-no-versions.md)
- W164: [A batched revert around a purge committed batches before its refusal](bug-W164-batched-revert-around-a-purge.md)
- W175: [Words of stacked or spaced letters in a PDF file were missed](bug-W175-spaced-and-stacked-pdf-letters.md)
- W176: [An HTML file with many subscripts became `partial`](bug-W176-subscripts-exhaust-the-readings.md)
- W185: [An S3 404 beside the deletion of a delete marker named no marker](bug-W185-missing-key-without-its-marker.md)
- W186: [An HTTP PUT that echoed `s3:promotion` returned an ETag that the object did not have](bug-W186-put-etag-covers-a-promotion.md)
- W187: [Another S3 gateway omits the id `null` for 1 s after versioning is first configured (open)](bug-W187-null-id-omitted-after-enabling.md)
- H16: [A pause expired new upload leases and shortened the read window (H16)](bug-H16-pause-shortens-leases-and-windows.md)
- H17: [A large table of erasures silently stopped repair (H17)](bug-H17-large-retention-table-stops-repair.md)
- H18: [At f = 2, one stalled disk filled all others (H18)](bug-H18-stalled-replica-fills-other-disks.md)
- H19: [On full disks, a purge or a removed retention freed nothing (H19)](bug-H19-erasure-frees-no-space.md)
- H20: [A repair copies far more than the live data (H20, partly fixed)](bug-H20-slow-repair.md)
- H21: [After a recovery, all voters ran and elected no leader](bug-H21-recovered-voters-wait.md)
- H22: [A purge that erased nothing blocked the tenant's reverts](bug-H22-purge-of-unused-prefix.md)
- H23: [Deletes of versions were refused as a whole batch](bug-H23-version-deletes-refused.md)
- H24: [`versions` never answered for a key with many erased versions](bug-H24-versions-hangs.md)
- H25: [A supported lifecycle rule got 501 with the header that Terraform sends](bug-H25-lifecycle-transition-header.md)
- H26: [A full `$TMPDIR` hung a backup command](bug-H26-full-temporary-directory.md)
- H27: [Three needless refusals of a backup](bug-H27-backup-refusals.md)
- H29: [Four failures of a key rotation](bug-H29-H30-key-rotation.md)
- H31: [After an outage, Python and TypeScript committed nothing for minutes](bug-H31-clients-stall-after-outage.md)
- H32: [Advancing listings, uploads and transfers of Python and TypeScript expired or timed out](bug-H32-advancing-transfers-expire.md)
- H33: [Python, TypeScript and the browser recipe failed beside a minority of failed nodes](bug-H33-clients-fail-beside-minority.md)
- H34: [Needless refusals of `quire put`, Python and TypeScript](bug-H34-client-refusals.md)
- H35: [One tenant's audit reads, erasures or slow parts excluded the others](bug-H35-tenants-exclude-each-other.md)
- H36: [One tenant's range leases stopped every commit for 20 s](bug-H36-range-leases-stall-commits.md)
- H37: [A slow transaction never committed](bug-H37-slow-transaction-starves.md)
- H38: [Searches evicted a partition, and an evicted one never returned](bug-H38-evicted-partitions.md)
- H39: [A stalled builder kept its partition, standbys shared its host, and page tokens ended early](bug-H39-stalled-builders.md)
- H41: [One foreign node failed every call of Python and TypeScript](bug-H41-foreign-node-refuses-token.md)
- H42: [A Python or TypeScript transaction with a slow upload never committed](bug-H42-slow-upload-never-commits.md)
- H43: [A purge broke a pinned listing of Python and TypeScript](bug-H43-purge-breaks-pinned-listing.md)
- H45: [After a return without a voter, `--keep` removed no earlier snapshot](bug-H45-keep-after-a-resumption.md)
- H46: [A refused replacement never logged why](bug-H46-refused-replacement-logs-nothing.md)
- H47: [A small write overtook the large record of a lease holder](bug-H47-writer-overtakes-lease-holder.md)
- H49: [Refusals of states that were intact](bug-H49-H55-refusals-of-restorable-states.md)
- H50: [`--at TIME` called an intact backup damaged](bug-H50-false-log-hole.md)
- H51: [`--prune` freed nothing on a full disk](bug-H51-prune-on-full-disk.md)
- H52: [The hold of a prefix restore that 0.5.0 had begun was never removed](bug-H52-hold-of-earlier-release.md)
- H53: [A follower saved nothing while a restored cluster served writes](bug-H53-follower-waits-for-stopped-restore.md)
- H54: [After one read error of `manifest`, the versions of its log were refused](bug-H54-renamed-manifest-hides-log.md)
- H56: [One dead node filled the other disks](bug-H56-H57-dead-node-holds-feed-floor.md)
- H60: [An automatic return fenced a voter that the others waited for](bug-H60-resumption-without-a-slow-voter.md)
- H61: [A repeated init answered `already_exists`, and an interrupted `quire dev` never served](bug-H61-repeated-init-reports-existing-cluster.md)
- H62: [A quarantined store was never restored after a resumption](bug-H62-resumption-abandons-quarantine.md)
- H70: [A watch with `includes_hidden` failed over HTTP](bug-H70-hidden-watch-over-http.md)
- H71: [A contended `Transact` failed on nodes of 0.5.0](bug-H71-contended-transact-on-old-nodes.md)
- H72: [Python and TypeScript could not upload through nginx](bug-H72-uploads-behind-nginx.md)
- H73: [Python did not rewind a `NamedTemporaryFile`](bug-H73-python-file-proxies.md)
- H75: [The restore of one folder refused S3 requests for the rest of its bucket](bug-H75-folder-restore-blocks-bucket.md)
- H76: [A time before a prefix restore was refused in a restored cluster](bug-H76-time-before-restore-is-refused.md)
- H77: [Purges and retentions of other tenants starved deletes of versions](bug-H77-version-writes-starve.md)
- H78: [Unbounded changes of a duration, and the other leads about history](bug-H78-history-leads.md)
- H79: [Partitions stayed evicted after their objects were deleted](bug-H79-empty-partitions-stay-evicted.md)
- H83: [Beside two dead nodes, deletes freed no full disk (H83)](bug-H83-full-disks-never-collected.md)
- H84: [A file whose open returned EIO kept its node from starting (H84)](bug-H84-eio-at-open-stops-node.md)
- H85: [After growth, old nodes kept the space of moved bodies (H85)](bug-H85-released-groups-never-compacted.md)
- H86: [Without a write quorum, each refused commit was stored 21 times (H86)](bug-H86-refused-commits-fill-bundle-log.md)
- H95: [A purge ended the download of a version that only a retention kept](bug-H95-purge-ends-download.md)
- H97: [One tenant's restore failed the date conditions of others](bug-H97-date-conditions-beside-a-restore.md)
- H105: [`mv --batched --overwrite` failed after it had moved every object](bug-H105-batched-move-with-overwrite.md)
- H106: [A restored cluster refused the restored version](bug-H106-restored-version-without-a-change.md)
- H115: [An idle cluster could keep the quota reservation of an undecided commit](bug-H115-idle-cluster-keeps-quota-reservation.md)
- H116: [A tenant's large lease blocked the prefix deletes of other tenants](bug-H116-lease-covers-foreign-tombstones.md)
- H125: [An S3 put across `cluster resume` got 400](bug-H125-upload-across-a-resumption.md)
- H130: [The replacement of a dead disk was refused for the journal retention (H130)](bug-H130-failed-replica-delays-handoff-audit.md)
- H131: [After transient read errors, a node that had to rewind never started again (H131)](bug-H131-empty-quarantines-block-rewind.md)
- H132: [A store that was quarantined during a canceled recovery was never restored (H132)](bug-H132-quarantine-of-canceled-recovery.md)
- H155: [A difference record may mark a replica that was just reset (H155, by reading)](bug-H155-difference-record-after-a-reset.md)
- H156: [The status said "recovering without them" although the return was refused (H156)](bug-H156-status-hid-a-refused-resumption.md)
- H157: [The status did not name the only correct replica when it was unreadable (H157)](bug-H157-status-hid-an-unreadable-only-replica.md)
- H160: [The restore of one prefix stopped the removal of all S3 date records and uploads](bug-H160-prefix-restore-stops-s3-expiry.md)
- H161: [`audit` refused two ordered times](bug-H161-audit-between-times.md)
- H162: [`usage --at` an alias was always unavailable](bug-H162-usage-at-an-alias.md)
- H165: [The sync recipe failed for good after a restore to a lower version](bug-H165-sync-recipe-after-restore.md)
- H166: [The browser recipe gave up after an unknown outcome, and resent at a quota](bug-H166-browser-recipe-retries.md)
- H167: [The sync recipe failed for good after the purge of one folder](bug-H167-sync-recipe-after-purge.md)
- H168: [A client loses a cluster whose known nodes are all replaced between two refreshes (partly fixed)](bug-H168-client-loses-replaced-nodes.md)
- H170: [A tenant's large lease blocked the erasures of other tenants, and all purges](bug-H170-lease-covers-other-erasures.md)
- H180: [The resend of a decided commit waited for the leases of others](bug-H180-resend-of-a-decided-commit-waits-for-leases.md)
- [A backfill waited for a version that its source could not reach](bug-backfill-waits-for-unreachable-version.md)
- [A bucket's token destroyed history without an audit record](bug-KS7-erasures-without-audit.md)
- [A clock step during the upgrade from 0.4.0 is missed in a copied data directory](bug-KW7-clock-step-without-file-times.md)
- [A purge left the names of deleted keys in the Raft log](bug-KS4-purge-leaves-key-names.md)
- [A put survived the deletion of its bucket if the journal could not be read](bug-KW8-put-outlasts-journal.md)
- [A replica that copied its ranges again refused retained versions](bug-reseeding-replica-refuses-retained-version.md)
- [A resumed leader collected the bodies of a revert](bug-resumed-leader-collects-reverted-bodies.md)
- [A rewound replica kept the retentions of dropped commits](bug-KL11-rewind-keeps-dropped-retentions.md)
- [A second look at the limits without a fix](inherent-limits-rechecked.md)
- [A state with an erased or purged object cannot be listed or reverted](bug-KH23-states-with-erased-objects.md)
- [A voter in a later term counted as ahead of a log that had its entries](bug-KH22-voter-in-a-later-term.md)
- [A write that was delayed as a whole replaced a newer one](bug-KL8-request-delayed-as-a-whole.md)
- [After a wrong forward step of the clocks, `--at TIME` selected an earlier state](bug-KW6-reversed-clock-step.md)
- [An audit record was lost with one disk](bug-KL14-audit-record-on-one-disk.md)
- [An import of long keys took a small node past its memory limit](bug-KC1-import-exceeds-memory.md)
- [CI10 and CI11: two intermittent test failures](bug-CI10-CI11-ballast-and-retention-races.md)
- [CI12: a planted defect was sometimes not caught](bug-CI12-planted-defect-races-the-power-cut.md)
- [CI7: two requests for a turn drew the same random ticket](bug-CI7-turn-ticket-collision.md)
- [CI8: a test probed its ports twice](bug-CI8-port-probed-twice.md)
- [CI9: the checker refused a correct `outcome_expired`](bug-CI9-lookup-of-a-foreign-id.md)
- [Displayed text that is not found, and text that nobody sees](bug-KW4-remaining-extraction-gaps.md)
- [Limits of leases and queues](bug-KH16-limits-of-range-leases.md)
- [Loosened tests, unchecked expected failures and untrue documents](bug-tests-and-documents.md)
- [Open finds, costs and checks of the fixes after 0.5.0](open-finds-0.6.0.md)
- [Purged words stayed in the index files](bug-KS4-purged-words-in-indexes.md)
- [Replies that differed from S3's](bug-KW12-s3-replies.md)
- [The backlog of an outage or an overload failed further transactions](bug-KH7-backlog-fails-after-an-outage.md)
- [The old cluster key undoes the revocation by a new one](bug-KS8-old-key-undoes-revocation.md)
- [`cluster resume` refused acknowledged versions](bug-resume-refused-kept-versions.md)
- [`cluster resume` suspended all tokens during an upgrade](bug-mixed-resume-suspended-tokens.md)
- KH14: [Text searches wait for a document that cannot be extracted yet](bug-KH14-text-search-waits-for-documents.md)
- CI13: [The fault tests hung on a mutex](bug-CI13-mutex-stops-the-simulated-clock.md)
- CI14: [A canceled renewal left a lock object in the bucket](bug-CI14-canceled-renewal-outlasts-the-release.md)
