# Text that quoted a small PDF file lost its own words

**Found by** a model-made tester of the fix of [W44](bug-W44-undecoded-text.md), which caused it, with the reproduction script `quoted-pdf-hides-text`.

**Cause.** Everything from `%PDF-` to the last `%%EOF` of the body counted as the PDF file, and the rest as plain text, also in HTML.

**Fix.** Unless the PDF file has a stream and a zero byte, the whole body is also indexed in its own format. Otherwise the file ends at the first `%%EOF` after the last zero byte,
and a second PDF header makes the body `partial`. Requiring valid UTF-8 was rejected, since text may have any charset.

**Cost.** The syntax of a PDF file without a zero byte is searchable if text precedes it, as it was before W44.

**Test.** `TestTextThatQuotesAPDFFileKeepsItsFormatAndLaterWords` failed before. The script passes.
