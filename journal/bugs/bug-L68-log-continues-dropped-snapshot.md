# L68: a log continued a snapshot that a recovery had dropped

**Found by** a model-made tester. A follower's snapshot overtook its log, and `cluster recover` kept the log's end and dropped the snapshot's version. The follower wrote one segment across the jump.
Every later version then restored as the dropped snapshot plus the new commits, and `--verify` passed.

**Cause.** A chain took any segment whose interval includes the snapshot's version. Only the requested version was checked against a jump.

**Fix.** Every restore point checks its first segment. If the snapshot lies on the old side of a jump, the point uses an earlier snapshot, or is refused. That covers logs of 0.5.0 too.
A segment with a jump stores the cluster's `last_shared`, because a kept snapshot can follow the last commit with a change, and would otherwise be refused.

**Rejected.** Ending the log at the jump: it does not repair existing logs, and loses the instants until the next snapshot.

**Cost.** An optional field in segments with a jump.

**Test.** `TestLogContinuesNoSnapshotThatARecoveryDropped`. The tester's script passes.
