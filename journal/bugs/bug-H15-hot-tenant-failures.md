# A hot tenant's transactions failed at peak

**Found by** the benchmark on 59 machines at 25,000/s; see [hot-replicas.md](../hot-replicas.md).

**Cause.** About a quarter of the hot nodes' time was useful work. Each fallback for a dead home also fired for a busy one: hedges, forwarded reads, and reads and commits without a turn, which then aborted.
One stalled turn also made the predicted wait of a short queue exceed every deadline, and a retry could be charged to a node's budget without being sent.

**Fix.** A home admits 64 transactions for each processor, fairly between tenants. Nobody bypasses or hedges a home that answers other calls. The prediction counts at most 100 ms for each waiter.

These changes come from a larger build that was not released. On it, with 5,000/s on one tenant, admission cut aborts from 8.2% to 0.35% and the p99 apply lag from 7,487 to 388 ms. With 32, 64 and 128 slots, two
runs each on three nodes aborted 0.5 and 0.6%, 6.6 and 2.1%, and 41 and 2.0%. An expiry of 50 to 100 ms admitted more than the nodes could commit, so it is 200 to 400 ms.

**A regression,** found by a model-made test of this fix: 4,000 callers that each waited 500 ms inside their transaction got 11% `overloaded` from nearly idle nodes, because a slot covers the client's time too.
The slots now apply only while the process uses 45% of its processors (`TestIdleHomeDelaysNoSlowTransaction`).

**Cost.** On such a node, transactions slower than 400 ms get about 200 turns a second from each processor.

**Failures before the deadline.** A later model-made test ran three nodes on one core, with 80% of the load on three tenants. `Transact` failed at once when the predicted wait for a turn
exceeded its deadline, and a mock showed that it gave up on `overloaded` after `Config.Timeout`, whatever its deadline. It now repeats the refused read or commit about once a second until
that deadline (`TestTransactWaitsForAnOverloadUntilItsDeadline`). The cost is those extra requests, and that a caller learns of a lasting overload only at its deadline.

With one processor for each node, 25,000/s offered for 4 s and a deadline of 120 s, no transaction failed, but none did with 0.3.0 either. With all three nodes on one shared core, 5,000/s for 6 s
still failed 18,681 transactions, the first with `unavailable` because the leader no longer answered in time; 0.3.0 failed 19,266.

**Timeouts before the deadline.** Saturated nodes also answer `unavailable` or `outcome_unknown`, or nothing, and those errors ended `Transact` after `Config.Timeout`. It now repeats the read, or resends the same commit,
while a node is reachable and reports no lasting outage. That alone made things no better: all commits were resent at once and timed out again, and 19,898 transactions failed, most at their deadline.
So only about 256 transactions of a client continue at once. In the same run on one core, the failures fell from 18,032 and 21,413 to none, and the slowest transaction took 53 s.
The cost is that a `Transact` with a deadline learns of an unavailable shard only at that deadline. An overload that leaves the nodes without a leader for 8 s still ends it early, as any lasting outage must.
`TestTransactRetriesTimeoutsUntilItsDeadline` failed before. See also `TestTransactWithADeadlineFailsEarlyInAnOutage` and `TestRetriesAfterTimeoutsAreLimitedForEachClient`.

**Limit.** That build held 25,000/s without a failure only together with a faster spreading of hot shards, which is speed work and was left out. The kept part was not measured on separate machines. A tenant that
exceeds its three replicas waits, and gets `overloaded` at its deadlines, until its shard has split.

**Tests.** `TestBurstAtOneShardDelaysOnlyItsTenant`, `TestOneLongTurnRefusesNoWaiter`, `TestShortQueueAtASlowHomeRefusesNoWaiter`, `TestSilenceTimeoutDistinguishesBusyFromSilentPeers`.
