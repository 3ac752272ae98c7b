# Words as people type them, and file names

## Punctuation

UAX #29 keeps `10042,77001,950`, `_budget_`, `Acme's` and `Forecast.DOCX` together, so their parts were not found. A rule for each
case cannot work: `1,000` is a number in prose and two fields in CSV. Indexing both the whole and the parts needs several terms at one
position. Words now end at all punctuation. A query word with several terms was already a phrase, so `3.14` and `max_size` still match
only in that order. The price is that `14` finds `3.14`. The ASCII path lost its class table.

Accents are removed on both sides, so nobody can search for `Müller` without `Muller`. `й` stays a letter of its own.

## File names

Segments are keyed by content, so that a move tokenizes nothing. Names in segments would add a document for each renamed key, which is
the main workload. A query matches names itself instead, since it already visits every key in scope. Keys with a clause in the name get a
second evaluation, which finds the clauses in their bodies, and the expression is decided on the union.

`BenchmarkTextQuery`, median of three runs on an idle 32-core VM:

| | Rare word, 3,591 keys | Rare word, 1 million | Common word, 3,591 | Common word, 1 million |
|---|---|---|---|---|
| Without names | 0.17 ms | 14 ms | 0.54 ms | 29 ms |
| Lower and search every name; tokenize those that are not ASCII | 0.83 ms | 65 ms | 1.25 ms | 85 ms |
| Chosen: skip pages by their 4-gram filters, and fold other names through the character cache | 0.43 ms | 37 ms | 0.72 ms | 46 ms |

Wrong guess: that a name would cost 25 ns. It cost 180. The filters now ignore case and mark the names that are not ASCII, which must always be
examined. Adding the grams of their folded forms to the filter would remove that, but would charge every page repack for the sake of
rare queries. It was not tried.
