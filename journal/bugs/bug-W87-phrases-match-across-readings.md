# A phrase matched across two readings of a passage

**Found by** a model-made tester of the fixes of [W43](bug-W43-split-and-joined-words.md) and [W80](bug-W80-boundaries-flip-together.md), which caused it, with the reproduction script `readings-create-phrases`.
`Payment is approved for 50 m² and nothing was rejected` matched `"rejected Payment"`. 0.5.0 did not.

**Cause.** A line break separated the readings, and it takes no term position. The last word of a reading was adjacent to the first word of the next.
The repeated readings of a PDF page with hyphens had the same mistake.

**Fix.** `writePhraseBreak` writes `analysis.PhraseBreak` before, between and after those readings. It is U+115F, an invisible letter that the tokenizer already treats as a word. Snippets show it as white space.

| Option | Verdict |
|---|---|
| A position gap in the tokenizer | Not done: it changes the analysis of every body, name and query |
| A break in `writeAlternativeReading`, for all readings | Rejected: spreadsheets call it at each formatted number, within the main text, where it would end true phrases |

**Cost.** One more term occurrence for each reading, which counts toward the document's length. A query for U+115F itself matches these documents. `extraction.Version` changed, so indexes are rebuilt.

[W89](bug-W89-phrases-match-across-appended-text.md) extended the breaks to all appended text, and replaced `writePhraseBreak`.

**Tests.** `TestPhraseDoesNotMatchAcrossBoundaryReadings` and `TestPhraseDoesNotMatchAcrossHyphenReadings` failed before. The script passes.
Two older tests spelled out the terms at a junction, and now expect the break there. No second tester has tried this fix.
