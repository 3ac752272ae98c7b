# Extraction, snippets and the keys of the index were outside the memory budget

**Found by** a model-made reading of the code. The figures are peak resident sizes of real processes with `--memory-mib 512`, from one run each.

## Documents

The node held each whole body and its whole text: 347 MiB for one HTML file of 60 MB. Snippets held up to 32 such bodies. The extraction process used 700 to 830 MiB for a mail of 55 MiB with seven encoded levels.

**Fix.** Bodies stream to the child, and their text streams into the tokenizer; the node then used 146 MiB. The child admits bodies by their bytes, has a soft heap limit, and copies less.
The node kills it shortly before the kernel's limit, since a cgroup may kill its whole group. That was tested only with an injected limit.

A limit for one document that follows `--memory-mib` was rejected: nodes would give it different statuses, and compiling PDFium alone took 364 MiB. So one document within its stated
limits can still take more than a small node has, and then delays its own scopes. In `TestKnownIssueLargePDFExceedsTheSmallestNode`, a file of 120 MiB took 1,027 MiB.

**Cost.** On a small node, a large document waits for another one, also of another tenant.

**Tests.** `TestNestedMailFitsTheSmallestNode` failed before. See also `TestLargeBodiesEnterTheChildOneAtATime`, `TestChildIsKilledBeforeTheHardMemoryLimit` and `TestWaitingSnippetHoldsOnlyTheHeadOfADocument`.

## Keys and recovery

Bindings grew with the stored keys. After 200 copies of a folder with 4,000 long keys, the node had reached 678 MiB with an eighth of them indexed, and the index grew further after a restart.

**Fix.** Bindings, content tables, loads and scans share half of the memory. Above it the largest partition is evicted, and later compares its files with a snapshot.
The same load then peaked at 651 MiB, and the partition answered again after the deletes.
Pausing the follower was rejected: it frees nothing, and never reaches the deletes that would help.
Loading streams the bindings file and keeps only its own range. A scan's spool and a backfill's descriptors are bounded in bytes.

A model-made test of search then showed that `index rebuild` evicted a serving index that fitted, and searches failed for 24 s. The rebuild is now suspended instead, until it fits.
Rebuilding at once with one lineage was tried and rejected: the outage would last until every document is extracted again.
Folder moves also evicted a partition at half of the limit, which counted the pages that a round had already discarded. Only the newest tree counts now; `TestFolderMovesEvictNoPartitionWhoseKeysFit` failed before. The reproduction scripts `rebuild-evicts-serving-index` and `folder-moves-evict-index` pass.

**Cost.** An evicted partition refuses the searches of all its tenants. A node whose `--memory-mib` is far below its real memory may need a higher value.
**Open:** a split without memory for both copies evicts the serving partition, which failed searches for under 1 s in one run. See `TestKnownIssueSplitEvictsTheServingPartition`.

**Tests.** `TestPartitionAboveTheStateLimitIsEvictedUntilKeysAreDeleted`, `TestRebuildWithoutMemoryForTwoLineagesKeepsAnswering` and `TestRebuildSplitsABatchOfLargeDescriptors`.

## Text queries

In a unit test, a query of 64 words allocated 426 bytes for each matching object, and only the core count bounded the concurrent ones. They now share a quarter of the memory, by an estimate.
See `TestTextQueriesShareABudgetOfMemory`.
