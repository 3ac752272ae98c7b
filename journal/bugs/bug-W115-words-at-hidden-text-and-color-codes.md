# Words with hidden text inside, words after color codes in HTML, and late mail were missed

**Found by** a model-made tester, once each. A node of 0.5.0 missed all three.

| Input | Cause | Fix |
|---|---|---|
| `bud`, a hidden run and `get`, in docx, odt, RTF or HTML | Every reading had the hidden run | `visibleReading` repeats the passage without it |
| `ESC[31mfailed` in HTML | Only plain text went through `terminalDecoder` | The same reading omits the codes |
| A base64 mail after an HTML comment, or after a line of 600 bytes | HTML was detected first, and `findMailStart` read 512 bytes of a line | It skips a leading comment, reads lines within 64 KiB, and also applies to HTML, which keeps its own reading |

Omitting hidden text was rejected: an editor can show it, and a style sheet can reveal it.

**Cost.** The passage counts twice for the ranking, with up to 2 KiB on each side. In HTML only `hidden` and an inline `display: none` or `font-size: 0` count.
The reading first ended at each tab, footnote mark and paragraph end, and at each 16 KiB, which lost the phrases across them. It now ends only where a phrase does (`TestPhraseSkipsHiddenTextAcrossBreaks`).

**Tests.** `TestVisibleWordsMatchAcrossHiddenText`, `TestWordsAfterColorCodesInHTMLAreExtracted` and `TestMailAfterACommentOrALongLineIsDecoded`. The upgraded node found all of them.
