# C24: a restore imported more tokens than a node's memory holds

**Found by** a model-made tester, by reading. A backup with 150,000 tokens of 1 KB prefixes took a real node with `--memory-mib 512` to 697 MiB, and every voter keeps those rows.

**Cause.** Only the creation of a token checked the table's memory.

**Fix.** The leader refuses a page of imported tokens with `too_large` if the table would exceed half of the smallest member's memory. That is above the limit of the creations, so a full table fits into an empty cluster of the same size.
A repeated page adds nothing, and passes. The same restore stopped at 340 MiB, and finished after a restart with more memory.

**Cost.** Until then the cluster serves its objects, but refuses chosen ids and new tokens. A leader of 0.5.0 makes no check.

**A regression.** Another tester restored a backup into its own cluster, which imported a second row for each token and so stopped at that limit. The leader now omits from a page the principals whose rights and flags
the table already has, unless another one of their prefix is new (`TestOwnBackupOfAFullTableImportsOnlyWhatTheTableLacks`). It does so before it proposes the page, so voters of all releases apply the same change.

**Test.** `TestImportedTokensAreLimitedByTheSmallestMembersMemory`. Without the leader's check it fails after 950 imported tokens, and the test of the regression fails without the omission.
