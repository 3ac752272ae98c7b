# One tenant's turns or upload stop another's work

**Found by** model-made tests of the clients and of the known limits. **Open.**

| How it shows | Cause | The fix to try | Test |
|---|---|---|---|
| With 5,000 turn requests on one folder, transactions on some idle folders of another tenant fail with `overloaded` | Each of the turn table's 64 partitions has one limit of 4,096 entries for all tenants | Limit the waiters of each tenant, and always grant the turn of an idle folder | `TestKnownIssueTurnWaitersFailTheTransactionsOfAnotherTenant` |
| With 34,000 calls of `TakeTurn`, another tenant's gets fail with `overloaded` | Each waiting call holds one of the read lane's 32,768 handlers | Serve `TakeTurn` as a long poll, with a limit for each principal | `TestKnownIssueTurnWaitersTakeEveryReadHandler` |
| While one upload of 1 byte is renewed, no chunk that was written after it is collected | The oldest renewed lease holds the lease floor of the whole cluster | Let a renewal protect only its own chunks, or bound the age of an upload | `TestKnownIssueRenewedUploadStopsTheCollectionOfOtherChunks` |

The reproduction script `turn-waiters-exclude-other-tenants` still fails, for 5 of 1,000 transactions.
