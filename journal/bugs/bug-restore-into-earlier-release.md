# A restore into an earlier release never finished

**Found by** a model-made test of the fixes of restore: the new command wrote every object into a cluster of 0.3.0, and then failed at each run and left its marker.

**Cause.** A restore now ends the import of outcomes with a request that 0.3.0 does not know.

**Fix.** It refuses such a cluster before its first write. Ignoring the error was rejected, since that cluster would also drop the change times and accept resends during the restore. **Cost:** a rollback needs the old command.

**Test.** `TestRestoreIntoAnEarlierReleaseIsRefused`.
