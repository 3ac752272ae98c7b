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

## Further triggers

A later model-made test of the clients, and its leads, found more files with the status `indexed` and missing words.

| Input | Cause | Fix |
|---|---|---|
| A PDF file with a zeroed sector, or after a CRLF conversion | PDFium skips lost objects and undecodable streams without an error | One scan checks Flate checksums, zeroed ranges and the objects of cross-reference tables. Pages whose characters mostly lack a Unicode mapping count too. The status is `partial`, or `damaged` if no text remains |
| Arabic in PDF | PDFium reverses the letters within a ligature, and leaves some words and phrases in visual order | Letters and adjacent words are ordered by position |
| Arabic with vowel marks in PDF | PDFium splits, joins and reorders the words | The status is `partial`. The text is not repaired |
| 2.675 as `0.00`, `[h]:mm:ss` and `_x000D_` in xlsx | Binary rounding; the unit was dropped; no decoding | Decimal rounding; durations; decoding |
| Mail that starts with 512 bytes of `References` or `X-` fields | No listed field in the head | The [whole header](bug-search-extraction-regressions.md) decides, or the type `message/rfc822` |
| `delsp=yes`; unquoted or repeated MIME parameters | Ignored | Applied |
| XHTML CDATA, `21<sup>st</sup>`, RTF WordArt, drawing text and ruby bases | Dropped or split | Read |
| An OLE object in xlsx | Not noticed | `partial` |

An invalid cross-reference table alone was rejected as evidence of damage, except in encrypted files, since PDFium repairs it without loss. Marking only the Arabic words
that PDFium splits at a vowel mark was tried, and missed a Chromium file in which it dropped a space. With 512 bytes of a ten-page file zeroed or randomized at 133 offsets each, no changed text was reported as complete.

**Cost.** Text indexes are rebuilt. PDF streams other than images are decompressed twice; the time was not measured. One vowel mark makes a PDF file `partial`.

**Tests.** `TestPDFWithDataLossIsNotComplete`, `TestPDFWithoutDataLossIsComplete`, `TestRightToLeftPDFTextIsInLogicalOrder`, `TestNumbersAreFormattedAsDisplayed`, `TestCellEscapesAreDecoded`,
`TestMailWithLongLeadingFieldsIsDecoded` and `TestContentParametersAreApplied`. The reproduction scripts `damaged-pdf-counts-as-indexed`, `xlsx-cell-values-are-wrong`, `mail-text-missed` and `arabic-pdf-words-missed` pass.

## PDF data without a readable checksum

| Damaged part | Check |
|---|---|
| An encrypted stream | PDFium saves a decrypted copy, whose Flate streams keep their checksums. That avoids a second implementation of PDF encryption |
| An encrypted object stream | The copy has a reference to a missing object |
| Page content or a character map that is plain, ASCII-encoded or LZW-compressed | Its syntax: a binary byte in a token, an unbalanced string, or a string that no operator uses |
| A dictionary, or the start of a stream | A binary byte in a token, or `endstream` without `stream` |

Five real files were saved in 28 forms with qpdf and Ghostscript. In the shorter ones, 512 bytes were randomized at 150 offsets each, which changed the text 1,010 times. Before, 576 of those
were reported as complete, and now 4. One of the 4 was traced to an uncompressed font, and all are in files without compression. No intact file changed its status. The experiment exposed two false reports of
the first attempt: hexadecimal strings in character maps, and the cross-reference stream, which PDFium garbles in its copy. Checking operators against the standard's list was rejected, since
writers emit `NaN` and `1e-5`. Damage that turns one valid file into another cannot be detected without a checksum.

A later model-made test found two regressions. A title such as "Tyre 205 55 R 16" counted as a reference to a lost object, so strings are now skipped (`TestSyntaxInAPDFStringIsNoDamage`).
And an image of 104 MiB made the copy exceed the memory budget, and the file `too_large`. Such a file then got only the check for zeros (`TestEncryptedPDFWhoseCopyExceedsTheMemoryIsIndexed`).
A further model-made test found an intact file `partial` for the bookmark "1) Upstream >> streaming". The search for a stream's start counted escaped parentheses, and only those since the previous "stream".
It now requires a line end after the keyword, or a `/Length` in the object, so a stream with neither is not checked. `TestSyntaxInAPDFStringIsNoDamage` has that case.

The same change finds a word after an unclosed CDATA section beside an unrelated `]]>`, `2<sup>ième</sup>`, and the parts of a draft without `From`. All three were leads of a model-made test.

**Cost.** Text indexes are rebuilt. An encrypted file is copied. One with object streams and a legal reference to a missing object is `partial`.

**Tests.** `TestDamagedPDFStreamWithoutChecksumIsPartial`, `TestChecksumOfAnEncryptedPDFStreamIsVerified`, `TestLostObjectOfAnEncryptedObjectStreamIsPartial`, `TestUnrelatedCDATAMarkerHidesNoWord`
and `TestMultipartDraftWithoutASenderIsDecoded`.

## Large encrypted files and uncompressed fonts

Both gaps were known from the previous change.

**Encrypted files.** The decrypted copy shared the 512 MiB of PDFium, which holds each stream several times while it saves. It may now use 1 GiB for that, and the copy has
its own buffer, which can spill. A file whose copy still exceeds a limit is `partial`, since it was not checked. Intact files with a stream of 126 MiB stay `indexed`.

**Fonts.** PDFium drops a text object whose glyphs have no extent, and derives spaces from their boxes. A font program without a Flate checksum is now checked:

| Format | Check |
|---|---|
| TrueType | The table directory; the checksums of `glyf` and `loca` if one of them matches; otherwise the structure of each outline |
| Type 1 | The syntax of the header, and the final operators, which any earlier damage to the eexec ciphertext garbles |
| CFF | The indexes, and the last operator of each glyph |

Checking the checksums of all TrueType tables that affect text was tried first. It reported an intact manual, whose writer leaves a wrong one on `cmap`, and missed Ghostscript's fonts, which have none for `glyf`.

Ten files were saved without compression by qpdf and Ghostscript. Overwriting 512 bytes of a font with zeros or random bytes, 2,040 times, changed the text 115 times. One of those is still reported as complete, in a CFF font; it was not traced.
No check can find all such damage, since CFF has no checksum, and changed coordinates or encodings give another valid font. Calling every file with such a font `partial` was rejected, since nearly all are intact.
None of 82 intact files changed its status, and 290 real font programs pass.

**Cost.** Text indexes are rebuilt. A file whose writer embedded a malformed uncompressed font is `partial`, and keeps its hits.

**Tests.** `TestDamageInALargeEncryptedPDFIsReported`, `TestEncryptedPDFWithoutADecryptedCopyIsPartial`, `TestDamagedUncompressedPDFFontIsPartial` and
`TestTrueTypeFontWithoutValidChecksumsIsCheckedByItsOutlines` fail without the fix.
