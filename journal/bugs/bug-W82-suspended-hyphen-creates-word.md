# A hyphen within a PDF line created a word

**Found by** a model-made tester of the fix of [W43](bug-W43-split-and-joined-words.md), which caused it, with the reproduction script `suspended-hyphen-invents-word`.
`in- and outbound`, above a line that starts with `valid`, matched `invalid`.

**Cause.** Any hyphen before white space counted as the end of a line that a margin note follows.

**Fix.** The hyphen must end its line, or precede a gap of over 0.65 line heights (`pdfium.WideGap`). A list of conjunctions was rejected, since it depends on the language.

**Cost.** A margin note closer than that splits a hyphenated word again. A suspended hyphen at the end of a line is still joined, since the file does not distinguish it.

**Test.** `TestHyphenWithinAPDFLineJoinsNoWords` failed before. The script passes.
