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

## Cancellation blocked a rebuild

A model-made test of the index then saw that `index rebuild` did not finish while documents were overwritten. The new index takes over at a complete checkpoint,
and every checkpoint lacked a canceled document. It now cancels nothing until it serves. The cost is that a rebuild extracts the bodies that lose their keys meanwhile.
`TestRebuildCancelsNoExtraction` failed before. In two runs of the reproduction script `canceled-extractions-block-rebuild`, the rebuild ended within 20 and 50 s.
A first test bounded the duration of a rebuild under overwrites, and was replaced: with one extraction slot, its writes outpaced the extraction, and it failed with the fix too. It also failed 3 of 6 runs with 16 cores, which that does not explain. A form with slower overwrites remains.

The same tester saw that a postponed cancellation was not retried before the next commit. It is now due again after 5 s.
The reproduction script `postponed-cancellation-is-not-retried` passes, but the fix is partial. In a trial test with 32 remaining documents, the extractions fell from
at least 62 to at most 33 with 2, 8 and 32 cores. With 16 cores there were still 62, for an unknown cause. `TestKnownIssuePostponedCancellationExtractsDeletedDocuments` shows that.
