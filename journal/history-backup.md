# History in backups

## Problem

A backup had the retentions but none of their history. A tree that was deleted before the oldest snapshot was gone with its cluster,
and no restored cluster could answer `versions`, `--at` or `revert`. Figures marked "estimated" were not measured.

## Into the new cluster

Only the last option was built.

| Option | Against |
|---|---|
| Replay the history as commits with a stated time and principal | They are serial. Estimated: 25 minutes for 10 million versions, at 2 ms for each commit. Every version gets a new number |
| Copy rows straight to the replicas | A second path beside the journal, with its own durability, catch-up and transfer rules |
| Commit rows under hidden keys | They would reach the replicas of those keys, and not of the keys that they describe |
| Commits that carry 999 rows in a bundle field, and rewrite the rows' keys unchanged | Each current object is written twice, without its body |

Those commits run in parallel and may be repeated. The journal, the feed, transfers and the collector need no new case.

Rows keep their versions. Shifting them into the version gap was rejected: a history spans its own earlier gaps, so each restore
would about double the span, and S3 version ids and the positions of sync clients would be lost. The backup lists the intervals of
versions that belong to it. Reads accept those, and still refuse the old cluster's later versions. Replicas answer them only from rows.

A restored object has a new version, so a read at an old one would miss it. One more row, at the backup's version plus one, has its
value. A first design put that row at the object's new version. A time would then have resolved to the middle of the restore, and
a repeated commit would have left two rows with overlapping values. A [descriptor field](bugs/bug-restore-adds-a-version.md) has since replaced that row.

The import begins by dropping all rows and suspending their expiry. Without the first, a cluster that restores its own backup would
mix two histories. Without the second, a sweep would erase the rows of a restore that was killed before it had lowered the horizons.

## Bodies

A move leaves a row with the same body as a current object. Saving a body for each row would take an estimated 9 GB for 10 million
versions of the standard workload, whose current objects have 1.3 GB. So a snapshot saves only the digests that no current object has.
A restore stages those under hidden keys, and a row names a key whose chunks it shares.

| Packs of replaced bodies | Result |
|---|---|
| Keep a pack while any body is needed | Purged bytes would stay in every later snapshot |
| Rebuild all packs | Each snapshot reads and uploads all history |
| Keep a pack only while every body is needed | Chosen. Bodies that were replaced on one day share packs, and expire together |

A body can expire or be purged between the export of its row and its read. Failing would make a busy retention impossible to back up,
since some row always expires. The row is marked as erased instead, so a read of it fails like one in the source.

The log needed no new field. A restore derives its rows with the replicas' own encoder, after it has applied the log's retentions,
purges and erasures to the snapshot's horizons.

## Wrong guesses

- Snapshots store no versions, so a value from before the history gets the horizon as its version. That seemed harmless, but the log's
  erasure of such a value names its true version, and the erased object returned. An erasure that matches no row now supplies the version.
- A version was to be readable until just before the next write. For the last one before a restore, that is within the restore's
  fence, so S3 could not copy it. It now ends at the backup's version. The fence [hid other versions too](bugs/bug-restore-fence-hides-versions.md).
- Bloom filters were to speed up the lookups of digests. A snapshot took 19.4 s of CPU with them and 19.5 s without, so they were removed.

## Measurements

One node with four cores and a local backup, on a shared machine at a load average of 60 to 105. All are single runs.

| Run | Result |
|---|---|
| First snapshot of 653,000 objects (1.3 GB) with 9.8 and 9.5 million versions | 262 and 301 s; 2.3 GB; 330 MB of memory at one sample |
| Following it at 4,945 and 4,408 commits/s | Lag p50 0.9 and 0.8 s, maximum 1.6 and 1.7 s |
| Snapshot of 102,000 objects (206 MB) with 940,000 versions | 38 s; 244 MB of bodies read |
| Its update without a change | 16 s; no body read |
| Its restore into one node | 27 s, and 113 s of CPU in the tool, which was not profiled |

Each snapshot exports every row again, so its time grows with the history and not with the change.

With real processes and MinIO, 752 files were overwritten, moved and deleted under load, and one of three nodes was replaced. `revert`
returned them byte for byte. They were deleted again, and the cluster was destroyed. After a restore into five nodes, from snapshots
that all postdate the first delete, `versions` gave the same output, and `export --at` and `revert` the same bytes.
