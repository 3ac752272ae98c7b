# W42: a Go transaction did not read its own move after `EraseVersion`

Found by a model-made tester. After `EraseVersion` and `Move` of one key, the transaction read the source as present and the destination as absent. The commit moved it.

**Cause.** `fetchTransferSources` took the key of every earlier write for known, but an erasure does not enter the overlay. The source was never read, and counted as absent.

**Fix.** It skips the writes that name a version, at the cost of the read that was missing. Python and TypeScript refuse reads after writes.

**Test.** `TestTransactionReadsItsMoveAfterAnErasureOfTheSource`. The reproduction script `transaction-misses-own-move-after-erasure` passed.
