# Extraction, snippets and the keys of the index were outside the memory budget

**Found by** a model-made reading of the code. The figures are peak resident sizes of real processes with `--memory-mib 512`, from one run each.

## Documents

The node held each whole body and its whole text: 347 MiB for one HTML file of 60 MB. Snippets held up to 32 such bodies. The extraction process used 700 to 830 MiB for a mail of 55 MiB with seven encoded levels.

**Fix.** Bodies stream to the child, and their text streams into the tokenizer; the node then used 146 MiB. The child admits bodies by their bytes, has a soft heap limit, and copies less.
The node kills it shortly before the kernel's limit, since a cgroup may kill its whole group. That was tested only with an injected limit.

A limit for one document that follows `--memory-mib` was rejected, since nodes would give it different statuses. A PDF file of 120 MiB then still took 1,027 MiB, and any PDF file 345 MiB.

**Second fix.** Bodies, the decoded copies of mail and PDFium's memory map unlinked files once they exceed an eighth of the node's memory. Most of the compiler's memory went to one function of 350 KB,
which only the exports that save a file can reach, and which names the tables of a font. It is taken to plan font subsets, which Quire never requests, and is replaced by a trap. Removing all code of those exports
was tried first, but the check of encrypted files needs one. The child's peaks fell to 303 MiB for the large file and 134 MiB for a small one. Bodies of about 120 MiB took 137 and 359 MiB as HTML, 249 MiB as RTF, and 371 MiB as a mail with a PDF file.
These figures include reclaimable pages. In the reproduction script `large-pdf-exceeds-memory`, the anonymous memory of the node and its child together fell from 867 to 211 MiB. No run had a cgroup limit.

**Cost.** On a small node, a large document waits for another one, also of another tenant, and may write up to about 1 GiB to the disk. That was not timed.

**Tests.** `TestNestedMailFitsTheSmallestNode` and `TestLargePDFFitsTheSmallestNode` failed before. See also `TestMailWhoseLevelsAllDifferFitsTheSmallestNode`, `TestCompilingPDFiumLeavesHalfOfTheSmallestNode`,
`TestLargeBodiesEnterTheChildOneAtATime`, `TestChildIsKilledBeforeTheHardMemoryLimit` and `TestWaitingSnippetHoldsOnlyTheHeadOfADocument`.

**Third fix.** Nothing spilled on a nearly full disk, or outside Linux. There the node and its child took 547 MiB for the large PDF file. No change can make every document fit, since PDFium alone may use 512 MiB.
Buffers that cannot spill now stop growing at half of the node's memory. The error is transient, so the status is still the same on all nodes. The same load took 312 MiB, and the file was indexed once space was freed.
So that documents do not wait for ever, macOS and file systems without `fallocate` now spill too, by writing zeros. The macOS code was only compiled.

**Cost.** Such a document delays the text searches of its scope until there is space, and is read again at each retry.

**Tests.** `TestLargePDFWaitsForSpillSpaceOnTheSmallestNode` fails without the fix. See also `TestRefusedBufferIsATransientError`.

**Regression.** A model-made tester found that eight PDF files that each fit failed each other, since the limit is that of the process. The first was indexed after 17 to 26 s, and all after 26 to 36 s.
The child now repeats a refused extraction that overlapped another, one at a time and up to four times. A retry may use a further sixteenth of the node's memory, for the waiting bodies. It omits the text
that was already sent, and fails if that differs. The first version always failed there, so a refused attempt no longer flushes its output. The files now take 5 and 17 s, against 3 and 7 s on a free disk.
See `TestDocumentThatFitsAloneIsExtractedAfterAConcurrentOne` and `TestOutputBeforeARefusedBufferIsAPrefixOfTheText`.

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

**Tests.** `TestPartitionAboveTheStateLimitIsEvictedUntilKeysAreDeleted`, `TestRebuildWithoutMemoryForTwoLineagesKeepsAnswering` and `TestRebuildSplitsABatchOfLargeDescriptors`.

### Replaced pages

A model-made test stored 400,000 random keys of 960 bytes. The node's anonymous memory peaked at 885 MiB before the eviction, and at 1,268 MiB with 1 GiB and twice the keys.
Near the limit, compaction copies nearly every page within seconds. The old pages stay reachable from superseded generations, a running persist and the base of the next sweep.

A sweep base now keeps only its set of documents once many of its pages are replaced (`TestSweepBaseReleasesReplacedPages`). The other changes below were tried on top of it, with one run each.

| Change | Peak with 512 MiB | With 1 GiB |
|---|---|---|
| The sweep base releases its tree | 797 | |
| Superseded generations get only what the current keys leave of their limit | 825 | |
| Pages compacted during a persist stop the follower | 734 | |
| Each compaction delays the next round by up to 1 s | 715 | 1,107 |
| A delay in proportion to the pages, and a limit of 128 MiB on the smallest node | 570 | 960 |

They were reverted. None holds the smallest node within its limit, they end leases early and delay the index, and the last also postponed the eviction that
`TestPartitionAboveTheStateLimitIsEvictedUntilKeysAreDeleted` requires. A much lower limit would evict indexes that answer today.
The pages are now [measured](../index-memory-pressure.md).

## Splits

The same tester saw a split evict the serving partition, since its parts loaded a second copy of the keys. The Go test for it had another cause as well: the spare capacity of the pages put the partition over the limit before it split.

**Fix.** A successor on the same node shares its predecessor's pages. Near the limit, each round packs as many pages as it needs. If writes still exhaust the memory, the predecessor is evicted first, and a search
that it fails asks the successors. Exempting the second copy from the limit was rejected, since that is the node's whole memory.

**Cost.** Within a sixteenth of the limit, a round passes over all leaves; this was not timed. A successor's content table is exempt until the predecessor stops. A restart during the handover loads separate copies.

**Tests.** `TestSplitWithoutMemoryForTwoCopiesKeepsAnswering` failed before, and the reproduction script `rebuild-evicts-serving-index` passes with `--split`. See also `TestSuccessorsAnswerForAnEvictedPredecessor`, `TestClippedSetAndItsSourceAdvanceIndependently` and `TestCompactionFreesMemoryAndKeepsEveryVersion`.

## Text queries

In a unit test, a query of 64 words allocated 426 bytes for each matching object, and only the core count bounded the concurrent ones. They now share a quarter of the memory, by an estimate.
See `TestTextQueriesShareABudgetOfMemory`.

That queue always preferred the smaller query, so overlapping ones kept a large scope at `overloaded`. Queries above 1/32 of it now enter in order, at the cost of waiting for each other.
`TestSmallerQueriesDoNotStarveALargeScope` failed before.
