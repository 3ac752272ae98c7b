# A failed sync of another file was reported as damage of the chunk index

**Found by** an intermittent failure of `TestRestartAfterFailedSyncSurvivesPowerLoss/nodes=1`. Its first log was lost, and 445 further runs passed. With all logs kept, 2 of 735 failed.

**Cause.** After one failed sync the disk guard fails every write with that sync's EIO, while the node stops. If the chunk index flushed in that moment, it took the EIO for its own, logged damage and began a rebuild.

**Fix.** The holder ignores index errors once a sync has failed. The next start finds real damage again. No cost.

**Test.** `TestFailedSyncOfAnotherFileIsNoIndexDamage`.
