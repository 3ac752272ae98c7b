# H167: the sync recipe failed for good after the purge of one folder

**Found by** a model-made tester, on six real nodes. The prefix spanned shards on different nodes, and each run of `SyncMirror` returned `snapshot_too_old`.

**Cause.** Only the page with the purged folder is refused, and the recipe reloaded only after an error of the first page.

**Fix.** It reloads after that error from any step. The reload deletes all objects, so the changes that were applied before the error leave nothing behind.

**Test.** `TestSyncMirrorReloadsAfterAPurgeInALaterPage` failed in 12 of 12 runs before the fix. The tester's script passes.
