# Two small workbooks stopped all extraction on a node

**Found by** a model-made test of search. After two xlsx files of 3 KB, no document of any tenant was indexed for over 7 minutes.

**Cause.** Removing the literals of a number format with a regular expression was quadratic for unclosed brackets. And a tenant left one extraction slot free
in each partition, so a tenant in two partitions took all.

**Fix.** A linear scanner replaces the expression. Unmatched `</c>` tags, which searched the attributes of one cell again each time, were quadratic too and are fixed.
The tenant's limit now holds for the whole node, and a batch gives up its slot after the document that ends past 1 s. A time limit for a document was rejected, since nodes would then disagree on its status.

**Cost.** A tenant in several partitions of a node uses one slot fewer.

**Tests.** `TestWorkbookExtractionIsLinear` and `TestTenantLeavesOneSlotToOthers`. The reproduction script `xlsx-number-format-blocks-extraction` passes.

## Further triggers

A later model-made test of the clients held both slots of a node with two docx files of 1.6 MB. Their 10,000 entries shared one deflate stream of empty blocks, and only decompressed
bytes were charged. An archive whose entries have more compressed bytes than the file is now `damaged`, so the work is linear in its size. Charging compressed bytes was rejected, since a small file
could still cost 512 MiB of input. Cells such as `5e-324` took 40 µs each; numbers are now rounded as decimal strings.

`TestArchiveWithOverlappingEntriesIsDamaged` shows the first trigger. The reproduction script `zip-work-is-not-charged` passes.

## Deleted documents

The same test saw that an extraction continued after its body had lost its last key.

**Fix.** Every 5 s, if keys changed and a tenant has a queue, the follower cancels the running and queued jobs that no key binds. A later key queues the body again.
Two simpler designs were rejected by reasoning. Canceling at every check starves a scope whose document is overwritten faster than it is extracted, so a growing queue first finishes what its last cancellation left.
Removing a canceled document at once raises the floor above the checkpoints that other tenants await, so that waits for a sweep or for the end of the last queue.

**Cost.** A check passes over the partition's keys; this was not timed. A version that had the canceled body is not searchable in its scopes.

**Tests.** `TestDeletingTheLastKeyCancelsRunningAndQueuedExtractions` failed before, with 32 extractions for 1. See also `TestCanceledDocumentIsIndexedWhenAKeyBindsItAgain` and `TestScopeAdvancesWhileOverwritesOutpaceExtraction`.

## Overwrites blocked a rebuild

A model-made test of the index then saw that `index rebuild` did not finish while documents were overwritten. The new index took over only at a complete checkpoint,
and every checkpoint lacked a canceled document. A first fix canceled nothing during a rebuild. Its test, with a write every 8 s and extractions of 10 s, still failed with up to 16 cores, and was eased to 15 s.

**Cause.** The old and the new index share a tenant's extraction slots: one below 16 cores, and two with 16. So the new index had one slot at best, and had to extract every overwritten body with it.

**Fix.** A rebuild cancels like any index. It takes over, and any recovery ends, once each document that it had at the target version is indexed or canceled.

**Cost.** After the switch, a scope whose overwrites outpace the extraction may get an older answer until the new index reaches a version for it.

**Tests.** `TestRebuildFinishesWhileDocumentsAreOverwritten` writes every 8 s again, with one, two and four slots. `TestRebuildDoesNotWaitForDeletedDocuments` replaces
a test that asserted the mechanism of the first fix.

## A postponed cancellation extracted deleted documents

The same tester saw that a postponed cancellation was not retried before the next commit. It is now due again after 5 s, but with 16 cores there were still 62 extractions for 32 documents.

**Cause.** The documents were so small that one batch held all the older ones. A second worker therefore took the newer, deleted ones, while the first kept the cancellation postponed.

**Fix.** A postponement now protects only the documents of the version that the tenant awaits. Newer ones without a key are dropped when they next leave the queue.

**Test.** `TestPostponedCancellationExtractsNoNewerDeletedDocuments` failed before. The reproduction scripts `postponed-cancellation-is-not-retried` and `canceled-extractions-block-rebuild` pass.
