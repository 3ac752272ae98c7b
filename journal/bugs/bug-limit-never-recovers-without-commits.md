# After a slow period, transactions without commits ran at 50 a second

A model-made test on three processes found it before the release. The client's admission controller raised its limit, and shortened its expiry, only at the samples of small commits.
After 5 s of slow links it stayed at 32, with tickets of 500 ms, for as long as the program did not commit.

| Concurrent calls of one client | 0.6.0 | Before | After |
|---|---|---|---|
| 2,000 read-only functions of 1 s, after the slow links | 1.2 s | 38.1 s | 2.1 s |
| 5,000 functions that wait for each other | 0.6 s | 12.5 s | 1.3 s |
| 10,000 read-only functions of 1 s, on a new client | 1.9 s | 5.5 s | 2.7 s |

These are single runs, at load averages of 60 to 150 on 32 cores.

A period with waiters and no sample now restores the initial limit and the expiry of 0.6.0, if the admitted transactions are in their functions, or succeed without a commit.
The absence of samples alone is no such evidence: a stalled leader gives none either, and the limit must then hold.

Tried and dropped: the short expiry after every `unavailable` too. Without a leader, 20,000 calls then ended in 12.8 s instead of 17.3. But of 5,000 calls, 2,142 got `overloaded` after 10 s,
where all had got `unavailable` within 5.7 s. So the wait for admission still adds to `Timeout`: with all nodes silent, the last of 20,000 calls failed after 20 s, against 12 in 0.6.0. That is a known issue.

Tests: `TestTransactionsWithoutCommitsRecoverTheLimitAfterAnOverload` takes 1.6, 38 and 39 simulated seconds without the fix.
`TestStalledReadsDoNotRaiseTheTransactionLimit` fails if reads count as time in the function.
