# A Go client's late `Put` undid another client's write

With 1 s of delay and a deadline of 500 ms, `Put` returned `ErrOutcomeUnknown`, another client wrote the key, and the first request
then replaced that write. `Delete`, `PutStream` and transfers with `Overwrite` did the same.

**Cause.** These calls were blind. The [earlier guard](bug-L13-late-write.md) spared them, since their callers can resolve the id.

**Fix.** Each single write sets `depends_on_writes`. Its snapshot precedes the return of the call, so any later write aborts it,
and only a running call retries. A deadline in the request was rejected: it needs synchronized clocks, and misses a cancellation or a killed caller.

## Cost

A `Put` still takes one call and reads no shard. Its snapshot is the latest version that the client has seen, its own commits included.
Its record gains the tombstones of the folders above the key. If another client has written the key since that version, it takes a second attempt.

Puts of 10 bytes per second from one client to three local processes, in three alternating runs of 2 s on a busy machine:

| Callers, keys | Blind | Guard alone (separate runs) | Guard and write groups |
|---|---|---|---|
| 1, distinct | 160, 263, 263 | 241, 228, 224 | 160, 82, 213 |
| The same, median in ms | 5.2, 3.2, 3.3 | 3.7, 3.7, 3.6 | 5.4, 3.7, 3.6 |
| 1, one key | 160, 262, 243 | 150, 235, 295 | 129, 253, 149 |
| 64, distinct | 5,258, 8,885, 7,285 | 4,660, 8,188, 8,160 | 5,737, 7,829, 4,965 |
| 64, one key | 5,042, 9,295, 7,236 | 136, 222, 133 | 7,038, 9,007, 5,440 |
| 1,000, one key | 22,769, 42,837, 35,097 | 189, 172, 200 | 13,442, 17,428, 10,720 |

The median of a lone put was 0.2 to 0.5 ms higher in each pair, while the runs of one build differ by 2 ms. The guard alone made one key
commit once per round trip, so a client now queues its writes of a key, and commits them as a write group, as the S3 gateway does.
Separate clients of one key still take turns.

The first queue failed its writes one after another in an outage: four puts returned after 3, 6, 9 and 12 s, as the reproduction script
`token-commit-without-leader` showed. A write now takes a missing snapshot before it queues, and the waiting writes run concurrently once one has failed.

## `Transact` needed [another guard](bug-late-transaction.md)

A version that also guarded the blind writes of `Transact` failed the history checker's `true_conflict` rule in the fault tests:
a transaction is promised to abort only for what it read. Arbitrary transactions cannot form write groups either, so those that share
one blindly written key would fall to the rate of the guard alone.

**Tests.** `latewrite_test.go`. On three processes the late put won in three runs of three before, and in none after.
