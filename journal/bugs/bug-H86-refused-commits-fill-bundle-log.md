# Without a write quorum, each refused commit was stored 21 times (H86)

A lead of a model-made tester, reproduced in a test. While a bundle group lacked its quorum, the logs of its running members grew by 21 times the size of each refused commit.

**Cause.** A write is repeated for 3 s, and each attempt appended the batch again. No commit advances the floor meanwhile, so nothing reclaimed the copies.

**Fix.** A holder acknowledges a batch that it has already synced and indexed without storing it again. The cost is one map lookup for each write.

**Limits.** One copy for each group that was tried stays until commits resume. Chunks are still repeated, but their earlier copies are garbage to the next compaction.

`TestBatchWithoutAWriteQuorumIsStoredOnce` fails without it, with 211,082 bytes for a bundle of 10,000.
