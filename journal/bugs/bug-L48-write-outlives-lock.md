# L48: a resent write outlived the backup's lock

**Found by** a model-made tester. A run was cut off at the PUT of `manifest`, a second run took the expired lock and pruned, and the network returned.
The SDK resent the PUT and the lease's renewal. Both runs exited with 0, and nothing restored.

**Cause.** The lease was checked once for each call, above the SDK's retry loop. A renewal could also create the removed lease object again.

**Fix.**
- A middleware below the retry loop checks the lease before each attempt that is not a GET or HEAD, and cancels the attempt once the lease has lapsed.
- The holder writes a token object once, and renews a second object. A successor removes both, so a missing token proves the loss, which is final (`ErrLockLost`).
- A renewal after a lapse uses a new name. A successor that has already decided to remove the old one would otherwise remove a renewed lease.
- Sockets have `SO_LINGER` 0, or the kernel would deliver the request of a canceled attempt once a partition ends.
- Each snapshot also has the name `manifest.V` (W37), so a late `manifest` hides nothing.
- A directory had the same fault if someone removed its `lock` file. Each change now compares that file's inode.

**Rejected.** Making every lapse final: a stall of 6 s would end a snapshot of hours. A new name for each renewal: it leaves 21,600 delete markers
a day in a versioned bucket. Conditional writes: some servers ignore them, and they cannot protect a DELETE of a file that is named by its content.

**A late DELETE.** A proxy may execute a DELETE long after its connection was reset, while a successor reuses that file, whose name is its content. No client can withdraw the request.
A prune now writes each batch of 1,000 names to a `lock.removals.*` object first, and removes that once every request was answered at its first attempt. For 30 minutes by the server's clock, a writer that needs one of those names again
also writes a spare copy under a random name, which readers use if the file is absent. Those are the 15 minutes in which a signature is valid, and as much for the signer's clock. The time starts when a record is closed,
since a killed prune may have signed requests long after it wrote the record. The first version refused such a name instead, and a tester stopped a follower's whole log for 30 minutes with one `503 SlowDown`.
A server that executes an authenticated request over 30 minutes late is outside this, and `--verify` reports the missing file.

**Cost.** One more object and DELETE for each lock, two requests for each batch of a prune, and one `stat` for each change of a directory. Release 0.5.0 reads no spare copy. The names keep the length that 0.5.0 looks for.

**Tests.** `TestS3Faults` (it needs MinIO), `TestUnansweredDeleteIsPendingUntilItsSignatureExpires`, `TestLateDeleteRemovesNoFileThatASnapshotNeeds`, `TestDirectoryChangesNothingAfterTheRemovalOfItsLockFile`. No test covers `SO_LINGER`.
The reproduction script `backup-sdk-retry-outlives-lock` passes, also with `--during-read`.
