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
The fallback signals one for an undefined byte, for a mixture of both encodings, and for four non-ASCII letters in a row, as in Cyrillic, Greek or CJK text.
Other Latin code pages remain indistinguishable from Windows-1252. Calling every such file `partial` was rejected, since it would flag each Western CSV export.

**Tests.** `TestPlainTextIsDecoded`, `FuzzStreamedPlainTextEqualsBufferedText` and `TestEncodedTextIsFoundOrPartial`.
