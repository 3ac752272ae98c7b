# The history checker is looser than the manual

**Found by** a model-made reading of the code. **Open.** These gaps could hide a bug of the search from the fault tests.

| Gap | The fix to try | Test |
|---|---|---|
| Any `snapshot_too_old` on a later search page is accepted, although a page token is valid in the read window | Apply `mayHaveExpired` to the first page's version | `TestKnownIssueCheckerAcceptsAnEarlyExpiryOfAPageToken` |
| `unindexed` is neither recorded nor checked | Add it to `SearchPage`, and count it in the model | `TestKnownIssueCheckerIgnoresTheUnindexedCount` |

The same reading found that the load has no documents, and that CI skips the full model of the voters. Those are gaps in coverage, and have no test.
It also found no test under a hard memory limit. One now exists: `TestRandomlyCombinedLoadsEndNoProcess`.
