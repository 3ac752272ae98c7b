# Layout of the commit path

## Problem

After [folder leases](folder-leases.md), the root package still held the Go client's machinery beside its public types, and any file could
reach any field: the client locked the mutex of the table of unresolved commits, and a history call cleared a field of the version tracker.
The retry decisions of `Transact` were a loop that slept and sent requests, so only cluster tests reached them. The gateway's batcher and
proposer shared one package with 66 other files. The aim was the same behavior, no more allocations, and fewer lines.

## What moved

| Package under `internal/` | Content | What stayed with the caller |
|---|---|---|
| `client/transaction` | `Retries`, the limiter, the read set, the overlay, the version tracker, the table of unresolved commits | Requests, sleeps and the public errors |
| `client/renewal` | Renewals of pins, holds and uploads | The list of final errors |
| `client/uploadsource` | Detection of a reader that an earlier call has advanced | The checks of a transaction's writes |
| `client/checkpointfile` | The whole format, instead of only its header | The renewal of the parts |
| `gateway/commit/pipeline` | The batcher and the proposer | The destination check and the range lease, between `AddItem` and `ProposeItem` |

`Retries` takes the time as an argument and returns a step. The stage timer went to `base/tracing`, since reads and the pipeline both use it.

## Figures

Without tests and generated code. "Code" omits comments, blank lines, package clauses and imports.

| | Lines before | Lines after | Code before | Code after |
|---|---|---|---|---|
| Root (58 files, then 52) | 8,161 | 7,091 | 5,725 | 4,940 |
| `client` | 1,930 | 3,126 | 1,369 | 2,196 |
| `gateway`, without subpackages | 7,861 | 7,405 | 5,762 | 5,418 |
| `gateway/commit` | 0 | 461 | 0 | 333 |
| `base/tracing/trace.go` | 162 | 187 | 111 | 128 |
| Total | 18,114 | 18,270 | 12,967 | 13,015 |

**The total grew by 156 lines, which misses the aim.** Two thirds are imports, package comments, comments on exported names and blank lines.
The rest are constructors and accessors that replace direct uses of fields. Searches for unreferenced names, for fields that are only
written, and for duplicates of 50 tokens found nothing to delete in the root, the client or the gateway.

The largest types hardly changed: `Gateway` has 140 methods as before, `Client` 108 (110), `Tx` 39 (39) and `session` 23 (22).
What moved already had types of its own.

| Allocations per commit in `costtest`, three alternating runs | Before | After |
|---|---|---|
| Three nodes | 413.3, 413.0, 415.8 | 413.6, 411.9, 413.1 |
| Separate roles | 976.5, 974.6, 983.4 | 979.7, 982.0, 973.3 |

The root's `go doc -all` is unchanged. A temporary test compared `Retries` with the former conditions in 200,000 random calls of 2.3 million
steps: all steps, lease requests and backoffs were equal. The transcript test remains.

## Not moved

**The planner.** `planCommit` calls five methods of `Gateway`, for quotas, bodies, pins, token scopes and memory. The types `planner`, `keyState` and `write`
occur in 25 of the gateway's files, and the `shardReader` and `memoryMeter` that the planner needs in 23. A package `gateway/commit/plan` would export nearly all
their fields, or take callbacks. Those two belong in `gateway/read` first.

**The drivers of the client.** `runAttempt`, the wait after an overload, and the application of writes to the overlay use `Tx`, `Error` or
`ObjectInfo`, which must stay defined in the root. Moving them needs interfaces that serve only to cut the import cycle.
