# All ambiguous boundaries of a passage were inverted together

**Found by** a model-made tester of the fix of [W43](bug-W43-split-and-joined-words.md), which caused it, with the reproduction script `boundaries-flip-together`.
`"CO2 per m2"` missed `CO₂ per m²`, and `Products` missed a menu link with an underlined first letter.

**Cause.** A passage had only its first reading and the complete inverse. A word between two other boundaries was whole in neither.

**Fix.** `boundaryreadings.go` writes a passage all joined, all split and inverted, with eight words of context. It also inverts each word alone, and joins each sequence of up to five fragments.

| Option | Verdict |
|---|---|
| Every combination | Rejected: exponential |
| Mark an HTML boundary only at a styled element | Rejected: a style sheet also separates the plain links of a styled menu, and the underlined letter may have a class |

**Cost.** 311 PDF files of TeX Live have 9% more term occurrences. Words near a boundary count up to four times for the ranking, and more among several boundaries.
Every word of up to five fragments is found.

**Second fix.** A phrase was still missed if it joined two superscripts and separated a third, or ran over eight words past a joined one. `writeMixedReadings` covers every combination of three consecutive
boundaries with eight readings, and the joined and split readings have 63 words of context, which the longest phrase needs. With W81 and W89, 55 PDF files have 52% more term occurrences, and 354 PDF, HTML and OpenDocument files 17%. None lost a term.
`TestPhraseMatchesWithAnyReadingOfThreeBoundaries` and `TestLongestPhraseMatchesWithAJoinedBoundary` cover it.

**Open in 0.6.0.** A phrase that joins some boundaries and separates others can be missed if it spans four of them, or runs over eight words past them (`TestKnownIssuePhraseWithFourMixedBoundariesIsMissed`).
Each further boundary doubles the readings. A complete fix needs an index with several terms at one position; that was not attempted.

**Fixed in 0.7.0.** [Joined terms](../joined-terms.md) replace all these readings.

**Test.** `TestPhraseMatchesWithMixedBoundaryReadings` failed before. The script passes; its first run ended in a setup error, since parallel runs shared a LibreOffice profile.
