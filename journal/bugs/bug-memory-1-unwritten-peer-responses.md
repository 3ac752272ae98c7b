# Chunk reads took a holder past its memory

**Found by** a model-made test of memory. 600 concurrent range reads of one object, through nine nodes of 1,024 MiB, took its three holders past that limit.

**Cause.** A holder released its read slot when the handler returned. The response, a whole chunk, then waited uncharged for its connection, so a holder kept the sum of all callers' budgets.
Bundles, changes, exports, index files and search results had the same gap.

**Fix.** The transport charges each response of over 64 KiB on the bulk lane, and of two other methods, until it is written. Its size is unknown before the handler runs. One that finds no capacity is
therefore discarded; the call waits for that size, in order of arrival, and runs again. While a connection has waiters, further calls reserve the method's last size first, so they run once. Cancellation ends the wait.

Refusing the excess was rejected: a read that every holder refuses ends as `unavailable`. Holding the read slot until the write would have covered only chunks, and let one paused gateway take every slot.

**Cost.** A burst may read a chunk twice. A connection holds at most an eighth of the budget, or 32 MiB. Eight peers that stop reading can thus [hold all of it](bug-storage-1-paused-peers-hold-the-response-budget.md).

**Tests.** `TestUnwrittenPeerResponsesStayWithinTheirBudget` retained 31 responses before, and allows 8. The reproduction script `chunk-reads-exceed-holder-memory` passes, with peaks of 539 and 582 MiB in two runs.
In the second, 43 of 6,278 reads got `unavailable`, because the saturated leader did not answer their read rounds.

## Forwarded watches

The same test sent 400 watches of one transaction of 10 MB through large gateways, which took three replicas past 512 MiB. The handler encodes a copy of a shared page, and nothing bounds how many run at once.
It now reserves the size before the copy (`TestReserveResponseBoundsTheConcurrentAllocations`). The reproduction script `forwarded-watches-exceed-replica-memory` passes, with a peak of 310 MiB.
