# H45: after a return without a voter, `--keep` removed no earlier snapshot

**Found by** a model-made tester of [L38's fix](bug-L38-versions-assigned-twice.md), which made such a return jump the version. Every earlier snapshot then stayed, with its purged bytes.

**Cause.** `isOwnVersion` took each jump for another history.

**Fix.** A snapshot's manifest lists the last version before each jump that dropped nothing: `last_shared` equals `last_assigned`, and no snapshot or segment of the backup lies within the gap.
The list ends at the first other gap. `--prune` needs no cluster, since it reads that list. `ListRepeatedTimes` returns the gaps too, because `cluster status` needs a right that a backup's token may lack.

**Rejected.** Accepting every version through `last_shared`: after a recovery, the log of such a snapshot may be the only copy of the dropped commits.

**Cost.** An optional field of the manifest. A node of 0.5.0 returns no gaps, so the snapshots stay until a later one is taken through a new node.

**Tests.** `TestKeepRemovesSnapshotsFromBeforeAResumption`, `TestOnlyGapsWithoutALossContinueAHistory`.
