# Files were reported as indexed although their words were not found

**Found by** model-made tests of search, which wrote valid files in less common ways and resaved files as editors do.

| Input | Cause | Fix |
|---|---|---|
| `charset=utf-8` with an outdated declaration in the body | UTF-8 was treated as no charset | The label wins if the bytes are UTF-8 |
| RTF with `\fcharset0`, a revision, a byte order mark or unescaped UTF-8 | Wrong code page; deleted and inserted text formed one word | Windows-1252; deleted text is omitted; both readings |
| xlsx comments | Parts were found by conventional names | Also by their types in `[Content_Types].xml` |
| 0.00005 in xlsx | Written as `5e-05` | Decimal down to 1e-9 |
| A phrase around a comment, note or text box | Their text was written at the anchor | It follows the main text |
| A phrase around a PDF hyphen | Only the word was repeated with its hyphen | The page is repeated, and the passage of each of two close hyphens |
| Form values in PDF and OpenDocument; PDF comments | Not read | Read |
| Mail with bare CR, non-breaking spaces or UTF-16 | Not parsed as mail | Normalized first |
| Markdown or code that starts with a tag | Parsed only as HTML | The source is added |
| Damaged mail parts, unreadable attachments, scanned pages, embedded objects | Omitted silently | The new status `partial`, which answers count in `unindexed` |

Letting `charset=utf-8` always win was rejected. Every detected HTML and XML type has that label, and a copy by another tool declares it, so
every Windows-1252 page would lose its words. Asking whether the type was declared gives equal bytes and types different hits.

**Cost.** A PDF page with a line-end hyphen, and an HTML fragment, count twice in index size, term frequencies and the 64 MiB limit. `div` finds fragments.
Mail is buffered at each level of nesting. A phrase is still missed if it spans a real and a soft PDF hyphen and extends over 12 words from the real one.

**Tests.** `TestDisplayedPhrasesAreExtracted`, `TestUTF8LabelOverridesOnlyAnOutdatedDeclaration`, `TestResavedFilesKeepTheirText`, `TestMailWithUnreadableTextIsPartial`,
`TestDocumentWithOmittedTextIsPartial` and `TestPartialDocumentIsSearchedAndCounted`. The reproduction scripts `declared-utf8-ignored` and `document-text-missed` pass.
Recall and speed on the document corpus were not measured again.
