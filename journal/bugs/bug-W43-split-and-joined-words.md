# Superscripts, drop caps and separate accents split or joined words

**Found by** a model-made field test, with the reproduction scripts `superscript-joins-word`, `drop-cap-splits-word` and `pdf-separate-accents-split-words`.
The files were `indexed`, with the terms `agreement12`, `q` and `uarterly`, and `k` and `undigung`.

**Cause.** The extractors knew only two cases, a break and no break, and ignored the position of a run. In PDF they took the order of PDFium's characters for the order of reading.

## Fix

A file often does not say whether two adjacent runs are one word: `agreement¹²` is two, and `m²` and `H₂O` are one. Every format now marks such a place as an ambiguous boundary (`boundary.go`).
The text has the likelier reading, and an aside repeats the other with four words of context.

| Format | Boundaries |
|---|---|
| docx, pptx, xlsx, OpenDocument | Raised, lowered and hidden runs, also through inherited character styles; a drop cap paragraph |
| RTF | The same, by control word |
| HTML | `sup`, `sub`, styled and unknown inline elements, a styled block of one capital. This replaces `wordSplitter` |
| PDF | A shift of the baseline between touching letters; a large capital beside the start of a line |

In PDF an accent becomes a combining mark of the letter whose box it covers, wherever it lies in the line.

## Real producers

Files from pdfLaTeX, LibreOffice (PDF, docx, odt, RTF, HTML) and groff were compared with Poppler's `pdftotext`. They showed more than the scripts had.

- PDFium sorts the text objects of a line. It moved the accent of a capital to the end of the line, and LibreOffice's drop cap into the third line. A rule for neighboring characters, the first plan, would have passed the scripts and failed on both.
- TeX draws the stroke of `ł` with the code of a space, and a dot below with a period.
- PDFium puts a line break before some superscripts, as in `n<sup>th</sup>`.

On 113 PDF manuals of TeX Live, 98 of the 60,131 distinct words that `pdftotext` finds were missing before, 63 with the first fix, and 60 now, none of them newly. That run showed two more cases, both fixed:
`LaTeX` with raised and lowered letters was whole in neither reading, and a hyphenated word was split by a margin note or a page break (`pdfhyphens.go`, which guesses the continuation).
Most other differences that were examined are logos such as `XeTeX`, and words that `pdftotext` joins or splits wrongly.

| Option | Verdict |
|---|---|
| Split at every run | Rejected. Word splits runs at will, so arbitrary fragments would match |
| Always separate a superscript | Rejected. `m2`, `H2O` and `1st` would be lost |

**Cost.** Every index is rebuilt at the upgrade, since `extraction.Version` changed. Words near a boundary count twice for the ranking, and the unlikely reading matches too (`Along` for the drop cap of `A long`).
[W80](bug-W80-boundaries-flip-together.md) added further readings. A PDF drop cap of several letters is not attached.

**Tests.** `boundary_test.go`; each failed before. `drop-cap-splits-word` first failed with the fix, since the initial's top lay just below the center of the first line. All three scripts pass now.
