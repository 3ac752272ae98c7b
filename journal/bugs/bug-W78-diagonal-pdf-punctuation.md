# Diagonal PDF text lost its periods and commas

**Found by** a model-made tester of the fix of [W43](bug-W43-split-and-joined-words.md), which caused it, with the reproduction script `diagonal-pdf-text-joins-words`.
A rotated spreadsheet header `billing.example.org` was `indexed`, and `billing` did not match.

**Cause.** `findAccentedLetter` compared PDFium's boxes, which are parallel to the page. In diagonal text they overlap, so a period became a dot below the next letter.
The test showed the same mistake for `^` and `~`, and in the rule for the stroke of `ł`, which created `thelake`.

**Fix.** `removeRotation` computes the box along the baseline from the origin, the matrix and the enclosing box. Both rules use it.
Ignoring accents in rotated text was rejected, since it splits the accented words there.

**Cost.** Further calls into PDFium for each accent that overlaps a letter.

**Test.** `TestRotatedPDFTextKeepsItsPunctuationAndAccents`, at 24 angles, failed before. The script passes.
