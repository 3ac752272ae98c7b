# H52: the hold of a prefix restore that 0.5.0 had begun was never removed

**Found by** a model-made tester of this release's fixes. `--keep` retained that snapshot and its log for good, although the new command had finished the restore.

**Cause.** The hold's name now has the whole hash of the prefix, so that a key encrypts it. The command removed only that name.

**Fix.** It also removes the name with the truncated hash, once the fence has ended.

**Cost.** None.

**Tests.** `TestFinishedPrefixRestoreRemovesTheHoldOfRelease050`, which fails without the fix. The reproduction script `hold-of-old-release-stays` passes.
