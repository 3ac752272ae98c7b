# After one pause, a node refused the puts of a hot key indefinitely

**Found by** a model-made test of recent fixes. 300 HTTP clients put one key through three nodes. After a pause of 1.3 s, a node answered all with 503 until the load ended.

**Cause.** Under the key's lock, each stalled put made an attempt that had to abort, and could wait for a turn before its refusal. So each resend again queued for over 1 s.
The [check of prefix tombstones](bug-L13-stalled-body-and-partial-name.md) had added 20 ms to each.

**Fix.** A stalled write first reads its key's change journal, and is refused at once if that has a newer write. One that is not overtaken takes one more read.

**Test.** `TestOvertakenPutsLeaveTheQueueOfTheirKeyWithoutAnAttempt` failed before. The reproduction script `pause-collapses-hot-key-puts` passes, also when only the leader pauses.

A second model-made test showed the same collapse at the S3 gateway, which still made that attempt. The lock of a key now remembers the newest version of it
that a holder has read, and refuses each stalled write behind that version without any call. `TestOvertakenPutsLeaveTheQueueOfTheirKeyAtOnce` failed before,
and the reproduction script `pause-collapses-s3-hot-key` passes.

## Members that send no commit

A model-made test found 503s with only 40 S3 clients: a group waited 150 ms for a copy whose source condition had failed, or for a delete that found
that it removes the key that proves its bucket. A copy's class now includes its source conditions, and such a delete starts with the transaction that can put a marker.
`TestCopyWithASourceConditionJoinsNoGroupOfOtherCopies` failed before, and both loads of the reproduction script `s3-group-waits-for-failed-members` pass.
The cost is that copies with different source conditions share no group.
