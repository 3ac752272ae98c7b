# A record of 64 ranges delayed all commits, and large commits had no deadline

**Found by** a model-made reading of the code.

## 64 ranges

A record with at most 64 reads is checked in the certifier's serial stage ([large-records.md](../large-records.md)). Each range moved the recent names and child folders of all its ancestors into the tree.
With 16 ancestors for each range and 1,000 recent names in each, the 64 checks inserted 40 MB and took 198 ms on a busy machine.

**Fix.** One range check moves at most 1,024 entries, and compares the others in place. The same checks took 15 to 54 ms, for names or child folders. Both figures are of the conflict history alone, not of a cluster.
No answer changes, so old logs replay alike. A lower limit on the pending names of deep folders was rejected, because every write there would pay for it.

**Test.** `TestRangesOfOneOrdinaryRecordIndexABoundedNumberOfWrites`; `TestHistoryMatchesBruteForce` checks the answers.

## No overall deadline

Only a small commit had a limit, of 4.8 s. Any other had only the timeouts of its steps. With 1,000 recursive deletes and 100 ms for each read, a simulated commit took 105 s.

**Fix.** Such a commit fails with `unavailable`, and without an effect, unless it is ready for the log within a minute. The later steps already had timeouts. The cost is that a
slower commit, which only an idle cluster or a longer conflict window would have accepted, is refused.

**Test.** `TestLargeCommitWithoutACallerDeadlineEnds`.
