# A letter in a fallback font split its word in a PDF file

**Found by** a model-made tester, with the reproduction script `fallback-font-splits-words`. `Nguyễn` was indexed as `Nguy`, `n` and `ễ`.

**Cause.** LibreOffice draws the letters that a font lacks after the rest of their line. PDFium sorts whole text objects, so it leaves them there.

**Fix.** `sortLine` orders the glyphs of a line by position, if that joins two letters and all new neighbors share a horizontal baseline without overlapping.
Sorting every line was rejected: it would interleave overprinted text and stacked indexes.

**Cost.** Lines that are rotated or have right-to-left letters keep PDFium's order, so the bug remains there (`TestKnownIssueLetterDrawnAfterARotatedLineSplitsItsWord`); that was not attempted.
On 311 PDF files of TeX Live, this and the fixes of W78, W80 and W82 lost no word that `pdftotext` finds.

**Test.** `TestPDFLettersDrawnAfterTheirLineStayInTheirWords` failed before. The script passes.
