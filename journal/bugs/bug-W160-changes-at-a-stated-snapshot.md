# W160: `ListChanges` at a stated snapshot listed erased and purged objects

**Found by** a model-made reading of [the fix of `audit`](bug-H95-purge-ends-download.md). A raw request with `snapshot` and without `start` returned the size, digest and metadata of an erased object.
A replica that lacked an acknowledged purge also returned purged ones. The client libraries state no snapshot in a first page.

**Cause.** The stated version served as the history snapshot, so the replica waited only for it, and ignored later erasures.

**Fix.** Such a first page takes a fresh history snapshot, as a raw `Read` does.

**Rejected.** Doing so for later pages: the erasure of one S3 version would end a running sync. Doing so in `ScanVersions`: the S3 gateway begins scans at the snapshot of a transaction, which must not see later erasures.

**Cost.** A read round for such a request.

**Tests.** `TestFirstPageOfChangesAtAStatedSnapshotAppliesLaterErasures` and `TestFirstPageOfChangesAtAStatedSnapshotAppliesAPurgeThatTheReplicaLacks` fail without the fix.
A real node listed an erased S3 version before the fix, and refused the page after it.

**The same in `usage --at`,** found by a model-made reading. Within the read window it gave the totals from before a purge. It now checks the listing of each stripe at a fresh history snapshot, which costs one call
for each (`TestUsageBeforeAPurgeIsRefusedInTheReadWindow`, which fails without that). By reading, those totals can still include an erased S3 version until the read window has passed.
