# W129: words of stacked PDF text, and phrases across rotated lines, were missed

**Found by** a model-made tester as two leads, and reproduced with LibreOffice Calc and pdflatex. The files were `indexed`.

| Input | Cause | Fix |
|---|---|---|
| A wrapped Calc cell at 180 degrees became one word | Calc stacks its letters, and draws no spaces | `appendWords` also ends a word at a vertical gap |
| A paragraph in `\rotatebox{270}` had no phrase across two lines | PDFium returns its lines in reverse order | `collectDisplacedParagraphs` adds a reading in the order of the positions |
| A hyphenated word at 180 degrees was not joined | The next line starts further right, like the next word | The same reading |

**Cost.** Such a paragraph counts twice for the ranking, and phrases in the reversed order still match. One with right-to-left letters makes the file `partial` instead.

**Tests.** `TestStackedLettersKeepTheirWordGaps` and `TestPhraseContinuesIntoTheNextRotatedLine`.
