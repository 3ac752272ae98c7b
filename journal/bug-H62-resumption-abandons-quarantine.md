# A quarantined store was never restored after a resumption

A model-made review suspected it from the code, and the simulator showed it. Every replica of a shard [quarantined its store](bug-L11-read-errors-delete-data.md) after a transient read error, and `cluster resume` followed.
No later start restored the stores, and the shard stayed unavailable. By reading, the next start also deleted them, which would be a loss.

**Cause.** The name of a quarantined directory has the sum of the node's recoveries, so that a dropped history is never restored. [L38's fix](bug-L38-versions-assigned-twice.md) made each resumption such a recovery.
The replica then saw no quarantine, took its recovery for complete, and removed the directories of all histories.

**Fix.** The replica also looks under the names from before its latest resumptions. It keeps such a directory and the journal until it has a replacement.
It restores the directory if the checkpoint and the journal's continuation end at or below the last version that those resumptions have proven.

**Rejected on paper.** Leaving resumptions out of the name. One beside old disk images can drop commits, and a replica that could not read them has not been rewound.

**What remains.** A store with later versions is kept and logged, but not restored, although its commits are probably retained. That needs a power loss right after a commit as well. Comparing log positions would narrow it.
After `cluster recover` a quarantined store is still neither restored nor kept. The certifier's quarantine is unchanged, since a voter gets that state from the new leader.

**Cost.** Such a start reads the journal's tail twice. No format changes.

**Tests.** `TestQuarantinedStoreIsRestoredAfterAResumption` fails without the fix. `TestQuarantinedStoreOfAResumedHistoryIsRestoredOnlyWithProvenCommits` fails without the check of the journal.
Its first form passed without that check, since its checkpoint had every commit. Nothing was run on real processes.
