# Two small workbooks stopped all extraction on a node

**Found by** a model-made test of search. After two xlsx files of 3 KB, no document of any tenant was indexed for over 7 minutes.

**Cause.** Removing the literals of a number format with a regular expression was quadratic for unclosed brackets. And a tenant left one extraction slot free
in each partition, so a tenant in two partitions took all.

**Fix.** A linear scanner replaces the expression. Unmatched `</c>` tags, which searched the attributes of one cell again each time, were quadratic too and are fixed.
The tenant's limit now holds for the whole node, and a batch gives up its slot after the document that ends past 1 s. A time limit for a document was rejected, since nodes would then disagree on its status.

**Cost.** A tenant in several partitions of a node uses one slot fewer. A deleted document that is already queued may still be extracted, at its own tenant's expense.

**Tests.** `TestWorkbookExtractionIsLinear` and `TestTenantLeavesOneSlotToOthers`. The reproduction script `xlsx-number-format-blocks-extraction` passes.

## Further triggers

A later model-made test of the clients held both slots of a node with two docx files of 1.6 MB. Their 10,000 entries shared one deflate stream of empty blocks, and only decompressed
bytes were charged. An archive whose entries have more compressed bytes than the file is now `damaged`, so the work is linear in its size. Charging compressed bytes was rejected, since a small file
could still cost 512 MiB of input. Cells such as `5e-324` took 40 µs each; numbers are now rounded as decimal strings.

`TestArchiveWithOverlappingEntriesIsDamaged` shows the first trigger. The reproduction script `zip-work-is-not-charged` passes.
