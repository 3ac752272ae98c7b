# A compaction discarded a damaged log before its repair

Found by a model-made test of the voters. The nodes stopped between a checkpoint and the next compaction, and their Raft logs had read errors or flipped bits at the next start.
No leader was elected again.

**Cause.** A damaged log stays on the disk until the first change of its metadata. The pending compaction made that change at once, so neither a second read nor a patch could restore the entries.

**Fix.** A voter compacts nothing before it is admitted, or while it retains a damaged log. That also keeps the entries that its peers need for their patches.

`TestCompactionKeepsADamagedLog` shows it. The reproduction scripts `compaction-discards-log-after-read-error` and `compaction-prevents-log-patch` pass.
