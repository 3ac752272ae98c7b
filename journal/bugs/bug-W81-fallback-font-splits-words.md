# A letter in a fallback font split its word in a PDF file

**Found by** a model-made tester, with the reproduction script `fallback-font-splits-words`. `Nguyễn` was indexed as `Nguy`, `n` and `ễ`.

**Cause.** LibreOffice draws the letters that a font lacks after the rest of their line. PDFium sorts whole text objects, so it leaves them there.

**Fix.** `sortLine` orders the glyphs of a line by position, if that joins two letters and all new neighbors share a horizontal baseline without overlapping.
Sorting every line was rejected: it would interleave overprinted text and stacked indexes.

**Cost.** On 311 PDF files of TeX Live, this and the fixes of W78, W80 and W82 lost no word that `pdftotext` finds.

**Test.** `TestPDFLettersDrawnAfterTheirLineStayInTheirWords` failed before. The script passes.

## Rotated and right-to-left lines

PDFium splits and reverses those lines, so `sortLine` cannot order them. `collectDisplacedLines` groups their glyphs by angle and baseline, and finds letters that touch but are not adjacent in the text.

- A rotated line is added as a further reading. The file is `partial` if that angle has other lines, since a phrase into the next line has no reading.
- A right-to-left line makes the file `partial`. A reading by position was tried and removed: in an Urdu line from LibreOffice it gave words that the page does not have, and `pdftotext` also misread that line.

**Cost.** The fragments of the first reading still match. The LaTeX logo in a rotated paragraph made its file `partial`, since its `L` and `T` touch. None of 55 other PDF files changed its status.

**Tests.** `TestLetterDrawnAfterARotatedLineStaysInItsWord`, whose first case was the expected failure, and `TestLetterDrawnAfterARightToLeftLineMakesTheFilePartial`.
A node of 0.5.0 missed `nguyen` in LibreOffice files rotated by 90, 180 and 270 degrees, and found it after its restart on this release.
