# W175: words of stacked or spaced letters in a PDF file were missed

**Found by** a model-made tester for upright vertical text from Chromium and stacked Hebrew from Calc. The reproduction showed a wider class, and every such file was `indexed`.

| Input | Words found before | After | pdftotext |
|---|---|---|---|
| Chromium, `text-orientation: upright`, Latin or Cyrillic, with or without letter spacing | 2 of 29, 3 of 24 | All | 2, 3 |
| Chromium, **horizontal** or sideways text with `letter-spacing` of 3 px | 3 of 29 | All | All |
| The same with 8 or 14 px | 2 of 29 | All | 2 |
| Calc, one stacked word in each cell | 1 of 12 | All | 1 |
| Calc, stacked Hebrew or Arabic | 0 of 12 | All, and `partial` | 0 |
| Chromium, upright Hebrew | 0 of 14 | 0, and `partial` | 0 |

**Cause.** PDFium generates a space or a line break between letters that do not touch. [W129's fix](bug-W129-rotated-and-stacked-pdf-text.md) only handled stacks in which it generates none.

**Fix.** `listTracks` splits the glyphs, in the order of PDFium, into lines and stacks, and estimates the letter spacing of each. One with a word of three spaced letters gets a second reading,
together with its neighbors, unless the text of the page has those words. A drawn space always ends a word. The first reading is unchanged, so no word can be lost.
Right-to-left letters also make the file `partial`, since Calc stacks them downward and Chromium upward. `extraction.Version` changed, so indexes are rebuilt.

Rejected: stacks by position alone, which would join the cells of every table column; and joining in the first reading, which would lose the letters of a vector or a table.

**Cost.** Three or more single letters that are close together also match as one word: a column vector `x y z`, a font table, or narrow cells. Digits among or below such letters join them.
Right-to-left letters of that kind make the file `partial`. Of 100 other files from Chromium, LibreOffice, pdflatex, cairo and the TeX manuals, none lost a term. Most of those that gained one were built with single letters in cells or lines.
The extraction time did not change measurably.

**Remaining** (`TestKnownIssueShortSpacedWordIsMissed`). A stacked or spaced word of two letters, or a number, is missed unless it is beside a longer such word: it looks like a fraction, variables or cells.
So are equally long spaced codes with under three letters whose characters stand exactly above each other, and the wider of two spacings within one column of a line. Horizontal gaps above 0.8 line heights separate words.
A spaced Latin word in parentheses within Arabic text was missed in the tester's run, and was not examined. PDFium itself joins the digits of a column vector, which so also match as one number.

**Tests.** `TestUprightVerticalTextKeepsItsWords`, `TestTextWithLetterSpacingKeepsItsWords` and `TestStackedOrSpacedRightToLeftLettersAreReadAsPartial` fail without the fix.
`TestSeparateLettersFormNoWord` and `TestSpacedWordThatTheTextHasIsNotRepeated` bound it.
Files from pdflatex showed two gaps of the first version, a hyphenated spaced word and `\shortstack` (`TestHyphenatedWordWithLetterSpacingIsJoined`, `TestUnevenStackWithinALineIsOneWord`).

## The first version joined too much

A model-made tester found these. All but the last two were regressions.

| Input | Effect | Fix | Test |
|---|---|---|---|
| Rows of single digits in a narrow table | They matched as numbers | Rows whose characters align exactly are a grid | `TestDigitsInNarrowCellsFormNoNumber` |
| `the options A B C have`, from pdflatex | The letters, and digits in that line, were joined | Gaps that equal those to the adjacent words are word gaps | `TestOneLetterWordsWithoutDrawnSpacesFormNoWord` |
| Three one-letter words in Arabic or Hebrew | `partial`, and a false word | A drawn space is recognized by its width | The same |
| Two spacings in a page header; a spaced code | Missed | A track for each column; five characters with a letter form a word | `TestSpacedCodesAndColumnsKeepTheirWords` |
| The digits of a column vector, also in 0.5.0 | Only found as one number | A reading with separate entries | `TestEntriesOfAColumnVectorAreTerms` |

The tester broke that correction too. It took five digits for a number, also in Hebrew prose and in tables with empty cells, so a code now needs a letter. It lost spaced small capitals,
a subtitle beside a large title, and aligned lines such as `ROOM 101`. Gaps are now measured in a track's median height, and a grid needs a row without a word (`TestSpacedLettersOfTwoSizesKeepTheirWords`).

**Open in 0.5.0 and 0.6.0** (`TestKnownIssueUnevenGapsSplitAWordBetweenDrawnSpaces`). Chromium's synthesized small capitals in DejaVu Sans have uneven gaps without any letter spacing, and `Valued` is read as `Valu e d`.
The second reading does not restore it. A reading that ignores small gaps in a line with drawn spaces was suggested, and not tried.

## Uneven gaps, fixed in 0.7.0

The corpus was 30 files that Chromium printed from the same 500 words, of which 182 are distinct: five fonts, each plain at two sizes and in small capitals at four. The 20 with small capitals missed 324 words together, and up to 35 each.

**The suggested cause was wrong.** Making each narrow gap between drawn spaces a boundary recovered 7 of the 324. Chromium draws each small capital with an `ActualText`, and PDFium then reports the box of the ink:
5 units high instead of 11, with gaps of 0.05 to 0.26 heights between letters. PDFium itself read the words correctly. `appendWords`, which restores the word gaps of Ghostscript, split them.

| Option | Words missed | Cost on 40 manuals of TeX Live |
|---|---|---|
| Before | 324 | |
| A gap below the page's word gaps is a boundary | 317 | Not measured |
| Also each gap that only `appendWords` finds | 0 | Up to 199 new terms in a file, most of them false, like `themathfont` |
| The same, but the first rule only on a page that draws its spaces (chosen) | 0 | At most 10 new terms in a file, and none lost |

**Cost.** Words that Ghostscript separates only by character spacing also match as one word.

**Tests.** `TestUnevenGapsBetweenDrawnSpacesKeepTheWord` and `TestSmallCapitalsWithActualTextKeepTheirWords` fail without the fix.
