# H50: `--at TIME` called an intact backup damaged

**Found by** a model-made tester of the fix of W36. Release 0.5.0 does not have it. Two snapshots had no log between them, and a follower of the idle
cluster repeated the second. Each time between them was then refused, with the advice to replace a file of the log.

**Cause.** A repeated manifest took the position of the running log. That log had begun at the same version, but the position counts as proof that a log had continued the preceding snapshot.

**Fix.** A repeated manifest keeps its earlier position.

**Rejected.** Raising a position that is not 0: a log that gave up its backlog also begins again at the snapshot.

**Cost.** None.

**Tests.** `TestRepeatedSnapshotImpliesNoLogBeforeIt`, which fails without the fix. The reproduction script `at-time-reports-false-log-hole` passes.
