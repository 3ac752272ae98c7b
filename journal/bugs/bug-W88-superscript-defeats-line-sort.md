# A superscript in a PDF line left its fallback-font words split

**Found by** a model-made tester of the fix of [W81](bug-W81-fallback-font-splits-words.md), with the reproduction script `superscript-defeats-fallback-sort`.
In a Vietnamese line from LibreOffice with `m²` or `CO₂`, 7 of 11 words did not match.

**Cause.** `sortLine` kept PDFium's order if any two new neighbors had different baselines. The fallback letters lay between `m` and `²`, so sorting made these two new neighbors.
The tester's first guess, a line break between a word and its fallback letters, was not the cause.

**Fix.** New neighbors may differ in baseline by up to `maxBaselineShift`, as a superscript does. They still must not overlap, and only two letters on one baseline count as a completed word.
The first version measured the shift in heights of the second glyph. It passed the unit test and the script's subscript, but the script failed on the superscript, which is raised by its own height. The taller glyph is the measure now.

**Cost.** None seen: the terms of 357 PDF files of TeX Live are unchanged, apart from the phrase breaks of [W87](bug-W87-phrases-match-across-readings.md).
A line in which new neighbors overlap keeps PDFium's order, as do rotated and right-to-left lines.

**Test.** `TestPDFLettersDrawnAfterALineWithASuperscriptOrSubscriptStayInTheirWords` failed before. The script passes. No second tester has tried this fix.
