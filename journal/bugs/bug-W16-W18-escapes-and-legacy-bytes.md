# Escapes and Windows-1252 bytes hid words of `indexed` text files

**Found by** a model-made field test. `"K\u00fcndigung"` gave the terms `k` and `u00fcndigung`, `"a\ninvoice"` gave `ninvoice`,
and the byte FC of a CSV file split `Zürich` in two.

## Escapes

| Option | Result |
|---|---|
| Decode where the content type is JSON | Rejected: hits would depend on the uploading tool, and logs, `.properties`, YAML and XML references have the same fault |
| Decode everywhere | Rejected: `C:\new` would lose the word `new` |
| Decode JSON strings in place, and index any text that still has an escape a second time, decoded | Chosen. It also covers JSON nested in a JSON string |

**Cost.** A file other than plain JSON with one escape is read and indexed twice, which includes most source code. `C:\new` also matches `ew`.

## Undeclared encodings

| Option | Result |
|---|---|
| `charset.DetermineEncoding` of x/net | Rejected after reading it: it examines 1,024 bytes, and takes UTF-8 with an ASCII start for Windows-1252 |
| `utf8.Valid` of the whole body | Rejected: a second pass, and one corrupt byte would garble a whole UTF-8 file |
| `charmap.Windows1252.DecodeByte` for each byte that is not UTF-8 | Chosen. It is in the decoder that plain text, HTML and mail share |

`ß“` and `é »` are valid UTF-8 by accident, so they are read as Windows-1252 if all earlier non-ASCII bytes were.

Every decoder signals a failure with U+FFFD, and the segment writer marks any document with that character `partial`, whatever its format.
The fallback always signals one, since its code page is a guess.

## Further cases

A second model-made test found six more `indexed` files without a hit.

| Case | Fix |
|---|---|
| A word across a folded iCalendar line; a quoted-printable vCard | `contentLineDecoder`, in place and before the charset, since a fold may split a character |
| `&amp;uuml;` in a feed; `\xC3\xBC` in a log | The second reading decodes them, and also `\303\274`, `%C3%BC` and `=C3=BC` |
| ISO-2022-JP, which is valid ASCII | Its escape sequence makes the file `partial` |
| Mac Roman; also short Windows-1250 and Windows-1254 text | The file is `partial`; see below |

| Option for other Latin code pages | Result |
|---|---|
| Every file with a legacy byte is `partial` | Chosen, after a first rejection. It is exact, but also flags each Western CSV export without a `charset`, whose words are all found |
| Index a reading for each code page | Rejected: up to seven readings, and `è` would match `c` |
| Flag characters that are rare or misplaced in Western text | Built and removed |

The spelling check erred both ways. Icelandic, and French with `è` but no `à`, were needlessly `partial`. The Mac Roman `María` has the bytes of the Windows-1252 `Mar’a`,
and was `indexed` without a hit if the file had no other accent.

**Tests.** `TestPlainTextIsDecoded`, `FuzzStreamedPlainTextEqualsBufferedText`, `TestOnlyUTF8CountsAsDecodedWithoutACharset` and `TestEncodedTextIsFoundOrPartial`.
