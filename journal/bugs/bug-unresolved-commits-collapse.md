# A stall ended a busy Go client's commits for good

**Found** while looking for the cause of one collapse under a retention, at 16,100 commits/s. A second run fell to no commits at all, with idle
nodes. The load generator spent 91% of its CPU time in `findOverlappingCommits`. The retention was a wrong guess.

**Cause.** The client [remembers each commit with an unknown outcome](bug-L13-late-recursive-txn.md), and compared every new commit with all of them.
A stall leaves thousands. The comparisons then made further commits time out, which added to the list. Above 1,024 entries, all concurrent commits
resolved the same oldest one, so the list shrank by one for each round trip.

**Fix.** A B-tree has the keys, and one search for a transaction's common prefix decides most commits: 2 µs with 1,024 entries
(`BenchmarkClaimCommits`; 26 µs with a search for each key). Each excess entry is claimed by one commit.

**Check.** Three nodes under 3,000 commits/s with a timeout of 2 s were paused three times for 1.9 s. In two alternating runs each, the old client made
0 and 2 commits in the following 23 s. The new one exceeded the offered rate within 2 s.

**Tests.** `TestClaimedCommitsMatchAScan`, `TestConcurrentCommitsClaimEachExcessCommitOnce`.
