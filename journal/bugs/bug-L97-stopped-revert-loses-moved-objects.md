# L97: a batched revert lost moved objects if it stopped

**Closed in 0.7.0**, which [refuses a batched revert in place](../batched-revert.md). The rest describes 0.6.0.

**Found by** a model-made tester. A directory was moved to a name that sorts earlier. The first batches of the revert only deleted it. After an interrupt or a quota's refusal, and once the pin had ended, those objects had no key. Release 0.5.0 does the same.

**Cause.** Batches followed key order, and only [the pass after a quota](bug-W29-batched-revert-at-quota.md) kept the two keys of a move together, in one direction.

**First fix.** Without a retention, each batch searched the rest of the prefix for the bodies that it removed. Model-made testers found four faults: it lost objects that were moved and edited, it lost objects under a retention
that a purge then ended, it refused renumbered files with `too_large`, and its time was quadratic (160 s for 1,000,000 overwritten objects).

**Fix.** A revert in place that exceeds one batch makes three passes, with or without a retention: it creates the absent keys, overwrites, and then deletes. Only the overwriting pass and the pass after a quota search for the bodies that they remove.
That search ends after 250,000 keys, eight scans or 3 MiB of writes, and never refuses. The passes are part of the cursor, so they need cluster version 6.

**Regressions of that fix**, found by a model-made tester without a retention:

- The creating pass filled a byte quota with duplicates, and the pass after the refusal could not enlarge an earlier key. No repetition finished. Now a refusal in that pass begins one that deletes duplicates, and the revert then resumes once.
  A key is a duplicate if the revert would delete it anyway, its body is at an old key, and another copy remains for each old key that still lacks the body. Each batch of up to 10,000 candidates scans the whole prefix, but only in a revert that would otherwise fail.
  Duplicates that were edited, and unrelated new objects, cannot be told apart and stay. So such a revert can still stop at the quota where release 0.5.0 finished (`TestKnownIssueBatchedRevertFillsTheQuotaWithEditedMoves`).
- After a refusal, each batch scanned all later keys for moved objects. Now only a batch that creates a key does so, over at most 250,000 keys; the scan is unlimited only after the duplicates were deleted.
  The tester's 420,000 objects took 44 s instead of 98 s (one run each, on a busy machine), and 1.6 s before any fix. That is still above the 20 s of the tester's script: each batch of about 950 overwrites searches 250,000 keys for the bodies that it removes.

A review also found that a node with a map from before the finalization answered a resent batch with a cursor without its pass, which skipped keys. It now keeps the pass. Only the simulator has shown this.

**Still open.** A revert that stops, and whose version then expires or is purged, can lose:

- objects that replaced each other, beyond the limits of that search. The first fix refused or covered these; release 0.5.0 loses them too. `TestKnownIssueStoppedRevertLosesDistantSwappedObjects` shows it;
- objects that replaced each other and were then edited, since the search compares bodies (`TestKnownIssueStoppedRevertLosesSwappedAndEditedObjects`);
- after a quota's refusal, objects that were moved and edited or whose keys are that far apart, and under a retention any moved object (`TestKnownIssueStoppedRevertAtTheQuotaLosesEditedMoves`);
- any moved object, before the upgrade is finalized (`TestKnownIssueStoppedRevertBeforeFinalizationLosesMovedObjects`).

**Rejected.** Refusing large reverts without a retention: a tenant cannot set one, and the version expires within minutes. Searching only for objects whose change time differs from their write time: it depends on a clock, and misses a move by upload.

**No order of the batches closes the rest.** Let each of more objects than fit in one commit move to the key of the next, in a cycle, and then be edited. Reverting one key removes the edited form of its neighbor, so only the whole cycle
leaves every object a key. Nothing in the two states tells that from a plain overwrite of each key. A complete fix must therefore hold the version, or refuse.

| Option | Result |
|---|---|
| An unfinished revert holds its version | Tried in the simulator, with a pin of 42 hours instead of 150 s. A repetition after 30 minutes succeeded, where it is refused today. But a purge still ended the revert, and a body that was written and replaced after the revert was still on the disk 90 minutes after that purge. A pin keeps every later version of its prefix, outside the quota, so each interrupted revert would fill the disks until someone ends it |
| Also refuse a purge during that hold | It needs a stored record of each revert, a way to list them and a call that abandons one. Any tenant could block an administrator's purge. Not built |
| Refuse a revert that overwrites more than one commit holds | That is the revert of a mass overwrite, the main use of `--batched`. Without a retention, the refusal loses all of the old state within minutes. A retention is no exemption, since a purge ends it |

**Cost.** Three scans instead of one, and a search for each overwriting batch. On one busy node, 400,000 overwritten objects took 7 s and 1,000,000 took 19 s (one run each). Before any fix, a tester measured 0.8 s for 300,000.
A moved object counts twice in the usage until the last pass.

**Tests.** `TestStoppedRevertLosesNoMovedObject`, `TestStoppedRevertLosesNoSwappedObject` and `TestBatchedRevertUndoesAPermutationOfKeys`. The scripts for the faults of the first fix pass (one run each).
For the regressions: `TestBatchedRevertDeletesItsDuplicatesAtTheQuota`, `TestBatchedRevertSearchesDistantKeysOnlyAfterASecondRefusal` and `TestResentBatchOfARevertKeepsItsPassOnAStaleMap`.
