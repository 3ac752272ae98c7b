# KH16, KH18, KC5: limits of leases and queues

A model-made review of the journal listed these. Each was examined again.

| Limit | Result |
|---|---|
| KH16: the queue holds about 4,000 leases | Its overflow [no longer aborts the holder](bug-H37-slow-transaction-starves.md), and those writers wait outside it |
| KH16: a lease blocks writers for up to 30 s, beyond their timeout of 10 s | A Go writer's wait counts as progress (`TestTransactionAboveTheLongestTermCommitsBesideAWriter`). Other callers get `overloaded`, as the manual says. Ending the lease earlier would starve the slow transaction |
| KH16: a waiter whose caller has vanished is still granted | All such waiters expire in parallel, so together they cost one term of at most 8 s, as one vanished holder does (`TestVanishedWaitersDelayAWriterByOneTermInTotal`, which passed unchanged). A shorter term for waiters would drop callers on slow links |
| KH16, KH18: a write without a guard of its own gets 503 if it takes over 1 s and its key is written meanwhile | Open. See below |
| KC5: chosen ids take 30 MB per million on each voter | That is disk, and 20 KB of memory. It follows from the promise that a resend gets its outcome however late |
| KC5: a slow peer holds 2 MiB and one request for each lane, and peer requests are read before their limits | Open (`TestKnownIssueQueuesOfManyPausedPeersExceedTheirBudget`): eight paused peers queue 18 MiB under a budget of 4 MiB. No fix was tried, since a hard bound lets slow peers delay the requests to healthy ones. A peer request of over 64 KiB is admitted before it is read |

**The 503 after 1 s** is the price of [the guard against late writes](bug-L13-stalls-and-false-refusals.md): the newer write may be the same caller's. Only a shorter wait helps, and write groups give that
to writes that do not depend on each other. Two ways to cover the bursts of KH18 were rejected on paper:

- Exempting a write with `If-Match`, since its condition guards it. An ETag can return: the caller times out, puts the old content again, and the late write replaces that.
- Grouping conditional puts whose body has the ETag that they require. That passes the expected-failure test, and helps no real caller.

Exempting a write whose connection is still open fails behind a proxy, which may hide that its caller has gone. Exempting it when the newer write is another principal's covers no burst of one token, and needs the writer of each key.

A chained record would have to validate its own reads against its predecessors in the entry, and the gateway would have to plan it on their results. That changes the certifier, and was not attempted.
