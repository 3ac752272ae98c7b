# On full disks, a purge or a removed retention freed nothing (H19)

Found by a model-made tester. Usage showed no history, but puts got `no_space` for as long as the test waited.

**Causes.** An erasure only masks rows. Those in memory still counted as pending bytes, for which no checkpoint had room. A file was rewritten only once a third of it was erased, and tenants share files.

**Fix.** When a flush has no room, the runs in memory are rewritten without their erased rows. With less than twice the reserve free, a file is rewritten once 1/32 of it is erased.

**Cost.** More rewriting on a nearly full disk. The space returns after the erasure delay and a checkpoint, and the rewrite may use the ballast until then.

`TestErasureOnAFullDiskFreesTheRowsInMemory` and `TestFileWithFewErasedRowsIsRewrittenOnlyOnAFullDisk` fail without it. The reproduction scripts `purge-frees-no-space` and
`removed-retention-frees-no-space` pass. In the second, puts worked again after 332 s.

**A remainder, fixed in 0.7.0.** A later run of the first script, on db3216e8 and a loaded machine, failed. The store grew by 40 MiB during the deletes, and left 1.3 MB of a 256 MiB disk. Below 1.6 MiB no transaction is admitted, so the purge itself got `no_space`,
and puts did for the next 7 minutes. Nothing was lost. That remainder exists so that the log can advance the floors, which frees nothing under a retention.

Purges and changes of retentions now skip the gateway's check, and a holder at that level accepts bundles of 4 KiB in half a second while a quarter of the remainder is free. Gateways that know the level send nothing else,
and those that lag by two heartbeats cannot use it up at that rate. Repair gets none of it. The audit record waits in the node's spool. No protocol changed.

**Not built.** Refusing deletes under a retention earlier needs the rules at the gateway, and takes room from the deletes that must precede a purge. A second ballast file would be taken by the next deletes once released.

`TestPurgeFreesDisksThatDeletesUnderARetentionHaveExhausted` requires that puts work again. In five simulated variants with disks of 32 MiB, they had 4 to 10 MB free within six minutes of the purge, from 5 to 370 kB besides the ballast.
