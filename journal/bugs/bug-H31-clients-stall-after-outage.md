# H31: after an outage, Python and TypeScript committed nothing for minutes

Found by a model-made tester. 1,000 callers shared a TypeScript client through a pause of 35 s. It then made no commit and returned no error for 150 s.

**Cause.** Before its commit, every caller resolved every unknown outcome of the client, one at a time: 538 × 1,000 log records. Go had [the same bug](bug-unresolved-commits-collapse.md).

**Fix.** A commit resolves the unknown outcomes whose written keys overlap its own. If there is none, it resolves one other, so the set empties and stays below the number of callers.
TypeScript shares one promise for each id. Python's threads take the ids in a random order and skip the resolved ones, because a lock could be inherited by a fork in the locked state.
Go's B-tree was not ported, since the set is bounded.

**Cost.** While the set is not empty, each commit scans it.

**Test.** The conformance case `ManyUnknownOutcomes` failed in both languages. The reproduction script `typescript-client-stalls-after-outage` passed, with 3,914 commits in the first 2 s.
