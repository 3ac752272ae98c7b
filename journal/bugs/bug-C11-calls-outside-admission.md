# History, usage and audited calls ran outside the memory limit

A model-made tester took nodes of 512 MiB to between 874 and 2,348 MiB with `ListVersions`, with `GetUsage` after 500,000 erasures, and with audited requests of 15 MiB.

**Cause.** A call was charged 16 KiB unless its handler reserved more, and the newer handlers did not. `GetUsage` copied and sorted all pending erasures. The audit record encoded the whole request.

**Fix.** `callLimits` has an entry for each method, and a method without one gets the strictest. A method with pages reserves one before its handler runs, in a flow of its own.
Decoded metadata and further pages of `ListTokens` are charged as they arise. An audited request has at most 64 KiB. `listRanges` keeps at most 1,024 ranges and their envelope.

At a replica, history queries and sums take a slot of their top-level prefix. That queue never refuses: after `overloaded`, a router avoids the replica for every tenant's reads.

A panic in a search ended the process. Each goroutine of a search now recovers, logs the stack, and fails that search with `internal`. Index builders still end the process.

**Cost.** A small node runs about 10 full pages of one method at once, and refuses a larger burst: 47 of 1,000 simultaneous `ListVersions` of 1 MiB succeeded, where none had.
On two processors a prefix runs one history query at a time. `ListTokens` without a limit gets `too_large` if the tokens do not fit one request's memory.

**Tests.** `TestEveryRPCHasACallLimit`, `TestCallIsRefusedBeforeItsHandlerRuns`, `TestDecodedMetadataOfAPageIsReserved`, `TestErasedRangesAreBounded`, `TestScansOfABusyTenantWaitAndOthersRun` and `TestPanicFailsOnlyItsSearch`.
The reproduction scripts pass: `list-versions-exceeds-memory` at 215 MiB, `usage-after-erasures-exceeds-memory` at 271 MiB with 6 of 32 calls `overloaded`, and `audited-request-exceeds-memory` at 23 MiB.
