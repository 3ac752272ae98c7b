# Commits of later voters were discarded at their first contact with a recovery

Found by a model-made test of the operator's tools, as the rest of [two leaders after a recovery](bug-operator-2-recovery-leaves-two-leaders.md). `cluster recover` continued from an image that preceded a change
of the voters. The later voters were a quorum, and acknowledged commits behind a partition. When it ended, they rewound by themselves, and those commits were gone.

## Cause

Every rewind assumed that the recovery had ended the node's history, so that the operator had accepted the loss of all that it dropped. That holds only if the forced voters intersect each quorum of that history.

## Fix

Before a rewind, a node counts the voters of its maps that the recovery did not force. If they may be a quorum, it writes the file `diverged` and stops with all its data.
The operator deletes that file to keep or back up the history, or renames it to a [choice file](bug-voters-advice-destroys-shared-objects.md) to discard it.
The file keeps a supervisor's restart from reviving the second leader while the recovered nodes are down.

| Attempt | Result |
|---|---|
| Stop only if the node has seen a dropped version | Built, and failed `TestForcedRecoveryFencesAQuorumOfLaterVoters`. After a power loss, a node did not know of the last acknowledged commit, and rewound |
| Stop only for a commit that is younger than the recovery | Rejected on paper. Monotonic clocks end with a restart, and no decision may use a wall clock |

## Evidence and cost

`TestCommitsOfLaterVotersSurviveContactWithARecovery` failed before. Two tests that expected an automatic rewind now require the stop, and then take the step that its error names.

After such a recovery, each node that knows the later voters needs that step, even if its history has no further commit. Until then, the recovered side may lack data or a majority of the nodes.
The count is conservative: it includes voters that were joining or leaving. No stored format changes.

A model-made test of this fix stopped a node that had missed two recoveries, between which the other history's voters had changed. A recovery that retains the gap of another missed one is now not counted
(`TestNodeThatMissedTwoRecoveriesRejoins`). That test also found that the manual omitted the `cluster recover` that a side may need after its restart.

The later voters [still commit until that contact](bug-operator-2-recovery-leaves-two-leaders.md#open), and two histories cannot be merged.
