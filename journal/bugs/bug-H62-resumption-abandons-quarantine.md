# A quarantined store was abandoned after a resumption or a recovery (H62, L90, L91)

A model-made review suspected it from the code, and the simulator showed it. Every replica of a shard [quarantined its store](bug-L11-read-errors-delete-data.md) after a transient read error, and `cluster resume` followed.
No later start restored the stores, and the shard stayed unavailable (H62). After `cluster recover` the next start deleted them, also on real processes (L90).

**Cause.** The name of a quarantined directory has the sum of the node's recoveries, so that a dropped history is never restored. [L38's fix](bug-L38-versions-assigned-twice.md) made each resumption such a recovery.
The replica then saw no quarantine, took its recovery for complete, and removed the directories of all histories.

A second path deleted a store (L91, found by a model during the fix). While a quarantined directory existed, a store that did not open counted as its incomplete replacement, and was removed. It may have been the only complete one.

## Fix

A directory of any history, also of an unknown one, stays with the journal until the replica holds all of its ranges at a current version. Nothing else deletes a store that may have data: a second one is quarantined under a numbered name.

| The checkpoint and the journal's continuation end | A start with a readable store |
|---|---|
| At or below the last version that all later recoveries have proven | Restores it |
| Above that version | Copies its state at that version, and takes the retained commits from the feed. The original files move to `dropped-history-shard.damaged-*` |

The copy changes no checkpoint and no journal block, so after any failure the node starts as before and keeps the store.

**Rejected on paper.** Leaving recoveries out of the name: they can drop commits, and a replica that could not read those has not been rewound. Restoring first and rewinding in place: one damaged page would then keep a node
from starting whose peers have everything.

**What remains.** A store that has run for over a read window past the proven version has no state to rewind to. It is kept and logged (`TestKnownIssueQuarantinedStoreAboveItsReadFloorIsNotRewound`).
By reading, a retained commit above the proven version is only in the original files if the dropped history has reclaimed its bundle. Both need `cluster recover` from old images.
The certifier's quarantine is unchanged, since a voter gets that state from the new leader.

**Cost.** Such a start reads the journal's tail up to three times. A rewind needs room for a second copy of the replica, drops its change journal, and leaves a directory for the operator to delete.
A start at which each new store is unreadable too leaves further empty ones until the repair. No format changes.

**Tests.** `TestQuarantinedStoreIsRestoredAfterAResumption`, `TestQuarantinedStoreIsRestoredAfterARecovery`, `TestQuarantinedStoreWithAnUnprovenVersionIsRewound` and `TestUnreadableReplacementOfAQuarantinedStoreIsKept` fail without the fix.
`TestQuarantinedStoreOfAResumedHistoryIsRestoredOnlyWithProvenCommits` fails without the check of the journal, and `TestRewindOfAQuarantinedStoreOmitsDroppedCommits` has dropped commits and a crash between the renames.
With six processes and a manifest that was damaged for three starts, the earlier build deleted the stores after `cluster recover`. The new one restored them in two runs with `recover` and one with `resume`. None of those needed the rewind, which ran only in the simulator.
