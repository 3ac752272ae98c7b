# A slow `txn` with a snapshot expired between two validations

**Found by** a model-made test of the guard against late commits. A `txn` whose bodies took 18 s to send aborted beside a writer of a key that it had not read.

**Cause.** The second attempt embedded the bodies again, and the upload followed it. Those two transfers lay between two validations of the reads, and exceeded the conflict window.

**Fix.** After a slow first attempt, the second uploads the bodies at once.

**Cost.** Such a contended `txn` sends its bodies twice.

**Test.** `TestTxnWithASnapshotCommitsOverASlowLinkBesideAWriterOfAnUnreadKey`.
