# On full disks, a purge or a removed retention freed nothing (H19)

Found by a model-made tester. Usage showed no history, but puts got `no_space` for as long as the test waited.

**Causes.** An erasure only masks rows. Those in memory still counted as pending bytes, for which no checkpoint had room. A file was rewritten only once a third of it was erased, and tenants share files.

**Fix.** When a flush has no room, the runs in memory are rewritten without their erased rows. With less than twice the reserve free, a file is rewritten once 1/32 of it is erased.

**Cost.** More rewriting on a nearly full disk. The space returns after the erasure delay and a checkpoint, and the rewrite may use the ballast until then.

`TestErasureOnAFullDiskFreesTheRowsInMemory` and `TestFileWithFewErasedRowsIsRewrittenOnlyOnAFullDisk` fail without it. The reproduction scripts `purge-frees-no-space` and
`removed-retention-frees-no-space` pass. In the second, puts worked again after 332 s.
