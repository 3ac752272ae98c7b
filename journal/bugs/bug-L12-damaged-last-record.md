# Damage to the last synced record passed for a torn tail

[wal-format.md](../wal-format.md) admitted it, and a model-made check of the known limits reproduced it. After a kill and one flipped
bit in the last Raft record, a cluster of one node answered 404 and used the version again. If the journal had the commit, the
replica skipped the next acknowledged put. A damaged last chunk or batch went unreported.

## Cause and fix

Only a later record proved a sync. Now `Sync` writes the synced length into the segment's header before it returns. That field
was unused in an active segment, so the format is the same. The write survives a kill, and the next sync makes it durable. A sole
copy syncs it at once: a Raft configuration of at most two voters, or a write quorum of 1. Rotation syncs the records before the
final length.

A leader also refuses to assign or report versions while its log is below the version that its own replica recovered. That
covers a deleted segment and a restored `voter` directory.

| Option | Verdict |
|---|---|
| A marker after the last record | Writes no further page, but a zeroed last sector or a cut file takes the marker too |
| Guess from the shape of the invalid bytes | A torn write into a recycled file leaves arbitrary old bytes |
| The second sync on every copy | Adds two syncs to each commit, for a case that needs more than f damaged copies |

## Tests

`TestDamageToTheLastSyncedRecordIsReported`, `TestSoleNodeRefusesADamagedLastRaftRecord` and
`TestSoleNodeRefusesALogBehindItsReplica` fail on 0.3.0. `TestCrashAtAnyPointReplaysAPrefixWithEverySyncedRecord` still opens
every torn tail. The reproduction scripts `last-raft-record-damage-loses-commit` and `last-blob-record-damage-unreported` pass,
also with `--journaled`, `--bundle-log` and `--three-nodes`. In 17 rounds of power losses on FUSE disks, the checker found no violation.

## Cost and limit

Each sync writes one more page. `BenchmarkAppendAndSync` on a recycled file took 174, 178 and 216 µs, against 93, 101 and 162 µs
before, in alternating runs at a load average of about 60. With f = 0 each of a commit's syncs is doubled. Commit latency was
not measured again.

With f of at least 1, a power loss may erase the last header. Damage to the records of that one sync then still looks like a torn
tail, and that copy is repaired like an old image, without a report. A commit is lost only if this happens on all its f+1 copies.
