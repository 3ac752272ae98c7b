# L41 and W26: an erasure had no version

**Found by** a model-made tester. A backup during S3 writes restored current objects as erased, and no retention then kept them. Version listings omitted keys that always
existed, and showed a part of one DeleteObjects. Gets stated ids that no version had.

**Cause.** A replica applied every erasure that it knew, row by row, to a scan at an older snapshot. The scan saw the erasure of commit S+1, and not its put.

**Fix.** An erasure has the version of its commit, and every `retention.Reader` has a `HistorySnapshot`. Scans, `versions`, exports and usage ignore later erasures while
the read window or a pin keeps that snapshot. Below the floor all apply, and the write is marked as erased.

| Where the version could be lost | Now |
|---|---|
| A transfer stores the flags of pending erasures at once | At cluster version 6 the row also stores their versions |
| A replica forgot an erasure of a range that it was still acquiring, or did not hold | It keeps it while it tracks the range unswept, or any pin precedes the sweep |
| The collector released an erased body under a pin | It keeps one that was erased above the pin |
| A backup read replaced bodies as of now | It reads them as of its snapshot ([W27](bug-W27-erased-version-is-read.md)) |
| Backups of 0.5.0 | The restore clears the flag on the row of the snapshot's current object |
| Clusters that 0.5.0 restored from one | An object counts as erased only if the row that replaced it says so |

**Not repaired.** A backup of 0.5.0 may mark a noncurrent version or a delete marker that was erased during it. Nothing tells those from earlier erasures. Before
`finalize-upgrade`, a range that is transferred within a read window of an erasure shows it to older snapshots, as in 0.5.0.

**Wrong guess.** The first version failed a scan below the floor with `snapshot_too_old` if a later erasure had removed a descriptor. The S3 gateway scans at the version
of an undeleted object, and `audit --to` at any old one, so both would have failed for good. It was on the main branch for six minutes, and was found by reading.

**Rejected.** Letting the pending erasure override the stored flag needs no format, but a repeated erasure would bring a delete marker back.

**Cost.** About 14 bytes in an erased row. A pin delays the release of erased bodies, and keeps pending erasures in the memory of all replicas instead of those of its
range.

**Tests.** `TestScanIgnoresTheErasuresAfterItsSnapshot`, `TestBackupIgnoresTheErasuresAfterItsSnapshot`, `TestRestoreRepairsACurrentObjectThatTheBackupMarksAsErased` and
the checker `TestConcurrentVersionRequestsLoseAndInventNoVersion` fail on the code of 0.5.0; the checker in 5 of 5 runs. The reproduction scripts
`backup-marks-current-objects-as-erased`, `version-listing-omits-existing-object` and `get-states-unknown-version-id` pass.
