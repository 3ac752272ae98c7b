# H76: a time before a prefix restore was refused in a restored cluster

**Found by** a model-made tester, as a regression of the fix of L58 that no release had. After a whole restore, or 32 later prefix restores, `--at TIME` failed for the state just before an earlier prefix restore.

**Cause.** A time resolves to the version before the next write, which lies within that restore's fence. `ResolveTime` lowered it only for the fences of the cluster map, while reads are also refused by the restore records.

**Fix.** Both use the records, below the horizon of the map's fences.

**Test.** `TestTimeBeforeAPrefixRestoreResolvesInARestoredCluster`. The tester's script `time-before-restore-is-refused` passes (one run, without `--many`).
