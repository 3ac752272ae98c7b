# Encoded headers, leading lines and color codes hid words

**Found by** a model-made field test, with the reproduction scripts `mail-encoded-header-missed`, `leading-line-hides-format` and `color-codes-hide-words`.

| Case | Cause | Fix |
|---|---|---|
| An RFC 2231 file name in a charset other than UTF-8 | `mime.ParseMediaType` drops the value | The parser gets it labeled as UTF-8, and the shared decoder converts its bytes |
| An encoded word with wrong padding or a language | `mime.WordDecoder` leaves it, or takes the language for the charset | It is normalized first. One that still fails, UTF-7, and uuencoded text make the message `partial` |
| A message after other lines, as in emlx | Detection read only the first line | A MIME header may start in the first five lines. Unless the file is emlx, its source is indexed too, since it may only quote a message |
| A PDF file after other bytes | The same | The header may start within 1,024 bytes, as in viewers, if an object follows it. Text around the file is indexed, and text that only quotes a header stays text |
| `ESC[31mERROR` | The final `m` joined the word | `terminalDecoder` removes ECMA-48 sequences and overstrikes. It also runs after the decoding of `\u001b`, `\033`, `\e`, `#033` and `^[` |

Searching the whole head for `%PDF-` was rejected: a tar file or a message with a raw attachment would become that one PDF file.

**Cost.** Indexes are rebuilt. Releases through 0.5.0 stored a binary PDF file with leading bytes as binary, and the index reads no such body. It now does if the content type is `application/pdf`.
A rolling upgrade from 0.5.0 on processes first found only 6 of 9 files: a new version replaces the segments, but the loaded keys still had no document.
A builder that loads such a key now compares its partition with the store once (`hasUnreadPDF`).
With another type the object stays `not_text` until it is written again.

**Tests.** `encodedtext_test.go` failed before the fix, and the three scripts pass. Resaved variants of a sample then showed that the fix missed a message with CR line ends, which is corrected.
