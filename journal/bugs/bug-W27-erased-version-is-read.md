# W27: erased and purged versions were read and reverted

**Found by** a model-made tester. After S3 had deleted a version, a native get returned it for the read window, and `revert` made it current. A purged version lasted as
long as anybody's pin, such as a backup's.

**Cause.** Only the rows knew erasures and purges, and a replica answers from its live keys down to the pinned floor.

**Fix.** Two readers at one version need different answers. A backup or download that began before the erasure must finish, and a new read of the past must fail. So a
read has a second version, `history_snapshot`, through which erasures and purges apply. The replica waits for it, and checks the live entries against its table.

| Reader | `history_snapshot` |
|---|---|
| `revert`, `Tx.CopyVersion` | The commit's snapshot. The commit also conflicts with later purges and erasures |
| `--at`, `?snapshot=`, `SnapshotAt`, `ReadAt`; `get_snapshot(version)` in Python and TypeScript | A fresh version |
| An open snapshot or transaction, a backup, an S3 get of a version that its lookup found | Its own version |
| A raw `Read` or `ReadBody` without the field | A fresh version |
| A client of 0.5.0, `AtSnapshot` | Purges below the read floor. Erasures apply only below the pins |

**Closed in 0.7.0** by [read tickets](../read-tickets.md), which replace the last two rows and the guesses below. `TestRawReadBelowAPurgeNeedsAnEarlierTicket` and `TestEveryNodeRefusesAPurgedObjectAtOnce` show it.

**Open in 0.6.0.** The last row reads an erased object while the read window or a pin keeps its version. Refusing it would fail every long listing, and every 0.5.0 backup,
of a suspended bucket, and the server cannot tell such a reader from a new one: both send the same bytes. The Python and TypeScript clients are recognized by the
binary Connect protocol together with `Quire-Lineage`, so a raw caller with both is treated like them.

**Raw reads** were at first in that row too. A raw caller can state that its snapshot is open, so its default is now the safe one, for one read round.

**`AtSnapshot` got that default too, and lost it again.** A model-made checker then reported over 100 reads of recent snapshots that were refused after a purge. The manual of 0.5.0 allows that ("at once, or
when they leave the read window"), but programs use `AtSnapshot` to continue a snapshot, and it has no option to say so. `SnapshotAt` and `ReadAt` are the new reads. `TestTransactionAtARecentSnapshotOutlastsAPurge` keeps that. One run of that checker for 3 minutes, with 428,106 records, was then clean.

**A bug in that fix.** At first every raw read without the field was new, so a paged listing or download that follows the manual failed after one put into a suspended bucket. A model-made tester found that within
minutes. A request with a `start` or an `offset` now counts as a continuation, and so does one whose principal took that snapshot from the same node, among its last 32,768 or more. So a raw caller that states a
`start` or an `offset` can still read an erased object, like a client of 0.5.0. And behind a load balancer, a first get of an object that was erased since the snapshot fails unless it sets the field.
`TestRawReadOfAnOpenSnapshotIgnoresALaterPurge` shows it, and the tester's script `raw-reads-break-beside-s3-put` passes.

**Why `AtSnapshot` cannot decide in the client.** A client knows the snapshots that it took, so it could treat any other version as a new read. But programs pass a snapshot's version between processes, and
those readers would fail after any put into a suspended bucket. Only the caller knows which read it means.

**Rejected.** Exempting the holder of a pin at exactly that version: nodes see only a summary of the pins, and a follower reads above its pin. Refusing every read of an
erased object: a get of a busy key in a suspended bucket would starve.

**Cost.** `SnapshotAt`, `ReadAt` and `?snapshot=` take one read round, so they need a leader, and bypass the read cache. A revert conflicts with any purge or `retention
set`, and is retried. A snapshot without the field loses a purged prefix after the read window. That broke
the listings of Python and TypeScript, which at first sent none: see [H43](bug-H43-purge-breaks-pinned-listing.md).

**Tests.** `TestRevertRefusesErasedAndPurgedObjectsInTheReadWindow`, `TestOnlyOpenSnapshotsReadErasedAndPurgedObjects`, `TestPurgedVersionIsRefusedInTheReadWindow`, `TestRawReadAppliesEarlierPurgesByDefault`, and
`PurgeOfPastVersion` in the conformance suite. The reproduction scripts `erased-version-is-read-and-reverted` and `purged-version-outlasts-read-window` pass, the second also with `--pin`, as a copy that confirms its
purge.
