# H165: the sync recipe failed for good after a restore to a lower version

**Found by** a model-made review, by reading. On real processes, two restores of one backup continued at different versions, and `changes --from` the higher one got `invalid_argument` from the other cluster.
A mirror has such a version if its cluster was recovered or restored after the backup.

**Cause.** `SyncMirror` reloaded only after `snapshot_too_old`, and a version above the current one is an invalid argument.

**Fix.** It reloads after both. An invalid prefix fails again in the reload, before that deletes anything. The manual's steps for a sync name both errors.

**Rejected.** Another error code for a future version, which every client and read would see.

**Test.** `TestSyncMirrorReloadsAtAVersionOfAnotherHistory`. On the two real clusters, the recipe now reloads from either version.
