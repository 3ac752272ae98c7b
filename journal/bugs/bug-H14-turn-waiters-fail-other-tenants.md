# One tenant's turn waiters failed another's calls

**Found by** a model-made test of the clients.

| How it showed | Cause | Fix | Tests |
|---|---|---|---|
| With 5,000 turn requests on one folder, transactions on idle folders of another tenant failed with `overloaded` | Each partition of the turn table had one limit of 4,096 entries | A full partition evicts the last waiter of its longest queue, which then runs without a turn. It refuses only a queue that has half of its entries | `TestTurnWaitersFailNoTransactionOfAnotherTenant`, `TestFullPartitionRefusesOnlyItsLongQueue` |
| With 34,000 calls of `TakeTurn`, another tenant's gets failed with `overloaded` | Each waiting call held one of the read lane's 32,768 handlers | `TakeTurn` is a long poll, and one principal gets at most 8/9 of any pool of handlers | `TestTurnWaitersLeaveReadHandlersToAnotherTenant`, `TestOwnerLeavesHandlersToOtherOwners` |

Forwarded turn requests and waiting registrations could likewise fill the 8,192 calls of a connection between nodes, and are now long polls too. That was read, not reproduced.
Pins, upload leases, watches and waiting searches already had a limit or a fair share for each principal.

A limit for each principal in the turn table was rejected: tenants may share a token, and a forwarded request has no principal.

The reproduction scripts `turn-waiters-exclude-other-tenants` and `waiting-calls-fill-read-lane` pass.

**Cost.** A request at a full partition scans its queues. One principal runs at most 29,128 calls in a lane.
