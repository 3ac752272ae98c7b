# A neighbour's terms can time out a prefix query

**Found by** a model-made reading of the code.

A query such as `inv*` visited every term of the partition with that prefix, also those outside its scope. Tens of millions of them reached the timeout, and the search failed with `too_large`.

**Fix.** A large segment lists the documents of each group of 256 terms, and a prefix skips the groups without a document in scope. With 4 million random terms outside the scope, a query took 51 ms
for 252 ms if they were in 400,000 documents, and 24 ms for 295 ms in 200 documents (medians of three, on a busy machine). Exempting that work from the timeout was rejected, since nothing else bounds a query.

**Cost.** Those two segments grew by 12% and 2%. One run of `BenchmarkChurn` with 200,000 documents took 12.5 µs a document for 11.3 µs. The segment format changes, but an upgrade already tokenizes all text again.

**Second fix.** That time still extrapolated to the timeout at about 240 million terms. Where over 8,192 terms share their first three bytes, a segment now also maps documents to their blocks of 32 terms.
With 2 million random terms in 200,000 documents, a query over one document took 0.25 ms for 20 ms (medians of three, on a busy machine). A small part of each table of 262,144 entries is still read.
That extrapolates to the timeout at over 20 billion terms in a partition. A map of all terms was rejected, since it would enlarge every ordinary index.

**Cost.** That segment grew by a further 8%, and took 11% longer to build in one run. The segment format changes again.

**Tests.** `TestTermsOutsideTheScopeDoNotTimeOutAPrefix` and `TestRandomTermsOutsideTheScopeDoNotTimeOutAPrefix` failed before. See also `TestSkippingGroupsOmitsNoTermOfTheFilter` and `TestSkippingBlocksOmitsNoTermOfTheFilter`.

Partitions that stayed `comparing` while members were down ([fleet.md](../fleet.md)) did not show in `TestComparisonEndsWhileAMemberIsDown`, with one of three members down. A partition keeps that state while a body is unreadable, but now answers for all scopes without that body.
