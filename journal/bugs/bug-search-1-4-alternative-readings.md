# Second readings and anchors removed words from the index

**Found by** a model-made test of the search fixes. Release 0.3.0 found all of these.

| Input | Cause | Fix |
|---|---|---|
| Short XML or HTML in a declared GBK or TIS-620 encoding | Its bytes were mostly valid UTF-8, so the detected label won | The declaration always applies, and UTF-8 is a further reading |
| 35 MB of Markdown after a comment was `too_large` | Text and source shared the limit of 64 MiB | Further readings have their own limit, beyond which the status is `partial` |
| A word directly before an RTF footnote or a text box | The anchor no longer ended the word | It does, except for comments and floating docx text boxes, which take no space in the line |

A stricter test for UTF-8 was rejected, since the GBK bytes of 学校 are wholly valid UTF-8.

**Cost.** A UTF-8 file with an outdated declaration counts twice in term frequencies. Its misdecoded words match, and a snippet may show them.
As in 0.3.0, a floating RTF or VML text box that is anchored within a word splits that word. No file was rendered in a word processor.

**Tests.** `TestAlternativeReadingsHaveTheirOwnBudget` and `TestNotesAndInlineTextBoxesSeparateWords` failed before. `TestUTF8LabelOverridesOnlyAnOutdatedDeclaration` gained GBK cases.
The reproduction scripts `search-1-declared-encoding-overridden`, `search-4-large-markdown-too-large`, `declared-utf8-ignored` and `document-text-missed` pass.
