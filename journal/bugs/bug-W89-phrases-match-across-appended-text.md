# A phrase matched across the main text and the text appended to it

**Found by** a model-made review of [W87](bug-W87-phrases-match-across-readings.md). On 0.5.0, `"last foot"` matched a docx file that ends with `last` and whose footnote starts with `foot`.

**Cause.** Only a line break preceded a second reading, a note, a displayed number, a part of an archive or a part of a mail, and it takes no term position.

**Fix.** `closeAside` separates asides with a phrase break unless their kind says otherwise. `endPhrase` puts one before the next term of the output, around each alternative reading,
and between parts, notes and comments. A break after every aside was rejected, since it ends true phrases. Frames without main text between them continue each other,
as do the phonetic guides or displayed numbers of adjacent runs.

**Cost.** One term occurrence for each break. A phrase no longer continues into the next slide of a pptx file or the next sheet of an xlsx file.
Paragraphs, cells, the form values of a PDF page, and a mail's header and first part remain adjacent. `extraction.Version` changed, so indexes are rebuilt.

**Tests.** `TestPhraseDoesNotMatchAcrossAppendedText`, whose first case was the expected failure, and `TestPhraseMatchesAcrossAdjacentAsides`. The older tests that spell out terms now state each break as `|`.
A node of 0.5.0 indexed docx, odt and RTF files from LibreOffice and gave the false hits. After its restart on this release it gave none.
