# Tokenizer

All figures are from a shared, busy machine.

## Problem

Indexing may cost about 60 µs per 2 KB in total, and about 10 µs per 512-byte manifest. The plain composition of the
libraries (uax29, then `cases.Fold` and `norm` per word, with an allocation per term) takes 276 µs per 2 KB of English.
It is kept as the reference in the tests.

## Speed

`BenchmarkTokenize`, MB/s:

| Text | Reference | Chosen | What makes the difference |
|---|---|---|---|
| English | 7.2 | 513 | ASCII path: 8 bytes at a time into bit masks of word bytes, lowered in the same pass |
| Russian | 6.1 | 76 | Library segmentation, with a per-character cache of context-free folds |
| Japanese | 6.1 | 52 | The same |
| German | 5.6 | 26, then 168 | Both |

Wrong guess: that `ß` is too rare to matter. It folds to two characters, so it missed the cache, and one such word per line
held German at 26 MB/s. A flag for characters that fold to a doubled character gave 168 MB/s by itself.

The fast paths are compared with the reference by a property test, a test over the graphic characters and a fuzzer.

## Decisions

- **Katakana is split into characters.** UAX #29 keeps a Katakana run together, so `ファイル` would not find `ファイルシステム`.
  Bigrams would shorten the lists but need a second rule for one-character queries; they were not measured.
- **Words also end at all punctuation.** At first `notes.txt` and `max_size` were single terms; see [typed-words.md](typed-words.md).
- **A declared charset is honoured.** It is the fallback argument of `BOMOverride`, so decoding is still one call. The
  `replacement` decoder of the WHATWG list would discard a whole body and counts as unknown. `BOMOverride` does not validate
  UTF-8 after a byte order mark, and uax29 joins a truncated sequence to the last word, so a validating decoder follows it.
  Valid UTF-8 in memory skips both.
- **Windows are a function of the text.** Each is 64 KiB of decoded text, cut at its last word boundary, so read boundaries
  cannot matter. `bufio.Scanner` was rejected: it fails on a word longer than its buffer. A word of 300 MB gives 4,578 terms
  in 2.6 s with a 2 MB heap.
- **Long words are truncated, not dropped**, so a hash or an identifier can still be found and phrase positions stay right.
- `io.ReadFull` is not used: it would turn a source's `io.ErrUnexpectedEOF` into the end of the body and index a partial document.
