# A restore that was interrupted in its last commit could not be resumed

**Found by** a model-made test of the operator's tools, with delayed replies and SIGINT. The restore said to run it again, and that run found the cluster not empty. Its hold on the version stayed.

**Cause.** Only the marker identified a restore, and the last commit deletes it.

**Fix.** Before that commit, the restore writes a final hold file. A run that finds it compares the cluster with the backup, and succeeds if they are equal.
An ordinary hold was rejected as evidence: an operator may have removed the marker before the outcomes were imported.

**Cost.** One more file and sync. A read-only backup cannot take the file, so its rerun is still refused, although the restore is complete.

**Test.** `TestRestoreResumesAfterTheDeleteOfItsMarker`.
