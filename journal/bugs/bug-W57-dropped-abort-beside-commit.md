# W57: a restore reported a committed id as aborted, and never finished

**Found by** a model-made tester. A snapshot saved the abort of a chosen id, `cluster recover` dropped that abort, and the resend committed. The follower's log then had the commit.

**Cause.** An abort has the version of the commit before it, so a recovery can drop it and keep that version. The restore imported the abort first, and the cluster refused the commit.

**Fix.** A restore imports all commits before any abort, and the cluster ignores the abort of a committed id. That costs a second read of the outcome pages.

**Rejected.** Ending the log at a recovery: nothing would be restorable until the next snapshot.

**Test.** `TestCommitOfAnIDReplacesItsDroppedAbort`. The tester's script passes.
