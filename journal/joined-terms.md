# Joined terms: every reading of a phrase, at a linear cost

**Problem.** A superscript, a drop cap or a hyphen at a line's end is a boundary that may or may not end a word. The extractor repeated the passage around it in up to ten readings,
and each PDF page with a hyphen whole. A phrase still needed one reading that agreed with it at every boundary, so one that mixed four was missed in an `indexed` file ([W80](bugs/bug-W80-boundaries-flip-together.md)).

| Option | Verdict |
|---|---|
| More readings | Each boundary doubles them, and a phrase of 64 terms can span dozens |
| Report `partial` | Most files with two footnotes in a paragraph would be partial, and the phrase still missed |
| Positions that count bytes, so that a joined term ends where its last fragment does | No change to the matcher, but larger position deltas for all plain text. Not built |
| Several terms at one position, with a stored length | Changes the segment format and the writer's hot loop. Not built |
| **Joined terms behind a marker term, in the ordinary stream** | Chosen: the format is unchanged, and a document without a marker takes the old matcher |

**Design.** The extractor only leaves the boundary in the text, as a noncharacter. The tokenizer emits each fragment, and then the words that end with it: up to five fragments, a whole word, and a run of boundaries of one kind.
The marker's positions tell which fragments a term covers (`analysis.JoinMarker`). `countJoinedPhrases` merges the position lists with a shift-and automaton, and keeps at most 32,768 partial matches.
Snippets come from the main text, and show a boundary as the query reads it. The readings, their contexts and the hyphen readings are deleted, and a phrase now also continues across a paragraph.

| Corpus | Term occurrences before | After | Terms lost |
|---|---|---|---|
| 40 manuals of TeX Live | 386,871 | 147,156 | 0 |
| 30 files from Chromium, 20 of them in small capitals | 104,205 | 55,416 | None of the source's words |

The extraction took 9.0 s before, and 9.1 s with a version just before the final one. Each phrase costs one more dictionary lookup in each segment.

**Limits.** A word of six or more fragments is found only if it is the whole sequence, or its boundaries are a run of one kind. Markers count toward a document's length in BM25, as the readings did.

**What failed.** The first marker was `\x02`, which is also the prefix of a skipped document's term, so every document with a boundary counted as skipped. Looking the marker up within a prefix's expansion moved the
dictionary iterator. The comparisons with brute force caught both.

**Tests.** `TestPhraseMatchesExactlyTheReadingsOfItsBoundaries` compares the index with an enumeration of all readings, in both directions. `TestPhraseMatchesWithAnyReadingOfItsBoundaries` fails on the earlier code.
