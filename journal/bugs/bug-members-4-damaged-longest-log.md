# One damaged voter can leave three running nodes without a leader

Found by a model-made test of membership. It is a cost of the rule that protects commits beside a damaged log and an old image. The leader had appended an entry that no follower had. All voters stopped, and one of its Raft files was damaged: the metadata, or a segment header.

## Cause

A damaged log counts only if another log reaches its last entry, since a follower may run on an old image that has forgotten the entry. Peers patch records that they still have. Any other damage
reduces the log to its intact prefix, although its last entries may be readable.

## Fix

The rule is unchanged. The log now keeps its intact records in three more cases.

| Damage | Repair | Why it is safe |
|---|---|---|
| The metadata, or a segment header | A second local copy | The copy is durable before anything depends on it, and the tail marker detects lost records |
| Records that the peers have compacted | The log restarts at a peer's base, with that peer's checkpoint if its own is older | Its own records must show that index as committed, so both logs were equal up to there |
| The checkpoint | The same, and the entries between two bases are patched | The same |

Deriving a segment's salt from its first record was rejected on paper, since stale records of a recycled file would validate. Ignoring the tail would lose a commit beside an old image.

## Evidence and cost

`TestLogWithIntactRecordsSurvivesDamageToAnyOneFile`, `TestPeerCheckpointRepairsTheLongestLogWithoutALeader` and `TestLongestLogWithIntactRecordsNeedsNoForcedRecovery`.
The reproduction script `one-damaged-file-leaves-no-leader` passes for the metadata and for a header. A copy that damages the checkpoint after a compaction passed 6 times, twice after 11 s. Compacted records ran in simulation only.
Each new segment and each compaction syncs one more small file. That cost was not measured.

A missing segment above the peers' bases is now a hole like a damaged record, which the next intact entry anchors. The second of those tests has that case.

## Open

| Case | Why the voters still wait for `cluster resume` |
|---|---|
| Lost records that no peer has | The disks equal those after a commit whose other copy an old image has replaced |
| A lost tail marker | It may have named such a record. A flag for a cleanly closed log would cover only a stop by signal |
| Both metadata files (`TestKnownIssueDamagedVoterWithTheLongestLogLeavesNoLeader`) | They alone say where the log starts, and whether earlier damage is unrepaired. A third copy only moves the limit |

Such a voter now counts as a [lost one](../lost-voters.md) where one more old image could hide no commit (KH4). So five voters return by themselves from all three cases, with the version gap of a resumption
(`TestFiveVotersReturnBesideADamagedLog`, which fails without that; five processes without one voter's tail markers returned in 3 of 3 rounds, each within 11 s). Three voters still wait, as [beside an empty disk](bug-L37-empty-disk-and-old-image.md): one old image would make it a silent loss.
