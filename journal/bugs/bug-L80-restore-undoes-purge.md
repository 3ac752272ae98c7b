# L80: a whole restore undid an acknowledged purge

**Found by** a model-made tester. During a whole restore, `purge`, `retention set 0` and `quota remove` succeeded. The restore then brought the history, the retention and the quota back. 0.5.0 does that too.

**Cause.** The three calls committed with `ignores_restore`, and the import begins by clearing the purges.

**Fix.** They commit without it, so the certifier refuses them under a fence of all keys, whichever node took them. `Gateway.CommitPolicy` turns that abort into the fence's `unavailable`. Without that, `quota set` reports
`precondition_failed` with a false cause, as 0.5.0 does. The fence of a prefix does not cover them, and its restore undoes none.

**Rejected.** Checking the node's map before the commit leaves a race with the start of the fence.

**Cost.** Space cannot be freed by a purge during a whole restore. A node of 0.5.0 still accepts the calls.

**Test.** `TestOnlyAWholeRestoreRefusesChangesOfPolicies`. The tester's script `purge-during-restore` passes (one run).
