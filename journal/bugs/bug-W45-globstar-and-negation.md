# `**/` beside a brace missed keys, and `NOT` omitted objects without indexed text

**Found by** a model-made tester, with the reproduction scripts `globstar-beside-braces-misses-keys` and `negated-query-omits-unindexed-objects`.

## Globs

`{docs/,src/}**/*.md` and `{docs/**,src}/*.md` omitted `docs/a.md`. The parser recognized `**/` only if both slashes lay in the same alternative as the stars.

`expandGlobstarBraces` now expands the braces of a pattern in which a `**` touches one, and keeps its literal prefix and suffix. Other patterns are parsed as before.

| Option | Result |
|---|---|
| Carry "at the start of a segment" through the parser | Rejected: the state differs by alternative, and a regular expression of Go has no lookbehind |
| Refuse these forms | Rejected: the manual allows any syntax in an alternative |

**Cost.** Such a pattern is `too_large` if its alternatives expand to over 16 KiB. The error names the form that needs no expansion.

**Tests.** `TestSyntax`, and `TestBracesEqualTheUnionOfTheirAlternatives`, which compares random patterns with their expansions.

## Negation

`NOT draft` omitted `photo.png`, while `png NOT draft` found it. That was deliberate: an object without indexed text needed a word of the query in its name.
The manual promises "objects without the word", and a query and its negation did not add up to the scope.

An object without indexed text now has an empty body. An encrypted or damaged file that contains the word therefore matches its negation, as a `partial` one already could; the answer counts both in `unindexed`.
The tester's suggestion, a sentence in the manual, would have left the two queries inconsistent.

**Cost.** A query that an empty object matches scans its scope and uses no search table, which finds rows only by document or name.

**Tests.** `TestTextSearchMatchesFileNames`, and the reference models of `index/query` and `testing/history`, which had the old rule and now have the new one.
