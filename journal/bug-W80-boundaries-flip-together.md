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
Every word of up to five fragments is found. A phrase can still be missed if it needs two boundaries inverted and another of the same kind unchanged, or extends over eight words past an inverted one
(`TestKnownIssuePhraseWithTwoOfThreeBoundariesInvertedIsMissed`). A fix needs an index with several terms at one position; that was not attempted.

**Test.** `TestPhraseMatchesWithMixedBoundaryReadings` failed before. The script passes; its first run ended in a setup error, since parallel runs shared a LibreOffice profile.
