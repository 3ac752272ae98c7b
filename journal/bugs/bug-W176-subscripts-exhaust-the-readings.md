# W176: an HTML file with many subscripts became `partial`

**Found by** a model-made tester of [W89's fix](bug-W89-phrases-match-across-appended-text.md), which caused it. A file of 14 MB was `partial`, and 19 MB had passed before.

**Cause.** Each subscript has several short readings. The 5 bytes of the phrase break before each counted toward the 64 MiB of all readings, and were up to half of them.

**Fix.** The first 32 MiB of those breaks have their own budget. That alone raised the extractor's peak from about 150 to 240 MiB, because one buffer held all readings and doubled. They are now kept in chunks of 1 MiB.
Not charging the breaks at all was rejected, since readings of two letters would then take 3.5 times the budget.

**Result.** The tester's file was not kept. Of two generated ones, the first passes at 14 MB and the second at 19 MB, and both were `partial` at 14 MB. The peak is at most 143 MiB, against 168 before.

**Tests.** `TestPhraseBreaksOfReadingsHaveTheirOwnBudget` fails without the fix. `TestReadingsAboveOneChunkAreWrittenInOrder` covers the chunks.
