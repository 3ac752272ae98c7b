# A late transaction replaced another client's write

`Transact` or `Commit` timed out, another client wrote a key that the transaction wrote without reading it, and the delayed request then replaced that write.
[Single writes](bug-L28-late-write-of-the-go-client.md) already depended on their keys.

| Option | Result |
|---|---|
| `depends_on_writes`, as for single writes | Rejected. The abort is a decision, so `Commit` would return conflicts for keys that it never read, and use up a chosen id. A function of over 8 s would lose to any periodic writer of such a key |
| The same, then validate the reads and repeat the writes under a new id | Rejected on paper. A caller may have recorded the id, and each validation takes a version |
| A deadline in the request | Needs synchronized clocks, and misses a cancellation |
| A second version in the record, and a refusal that decides nothing | Chosen |

The request carries `guard_version`, the newest version that the client has seen. The certifier checks the reads against the snapshot, and then the written keys against that version.
A newer write gives `newer_write`, which stores no outcome. It is permanent for that request, since the write stays in the conflict history for as long as the snapshot is valid.
Only a running call sends the same id again with a newer guard: twice at once, then in a turn on the key, and after eight refusals under a lock. The function does not run again.

## Cost

- The gateway omits the field if the reads cover the writes, so the folder transaction's record is unchanged. Any other grows by 3 to 12 bytes, whatever its size.
- The check of a large record is the bisection that its reads use, and runs beside the serial stage. Keys that nobody else writes between take one query.
- Transactions that write one key blindly now commit one per round trip, as those that read it do. Single writes keep their write groups.

Keys written per second by blind `Transact` calls, from one client to three processes, in seven alternating pairs of 2 s on a busy machine:

| Callers, keys | Without the guard | With it |
|---|---|---|
| 4, with 3,000 new keys each | 201,000 to 502,000; median 336,000 | 163,000 to 466,000; median 368,000 |
| 64, with one new key each | 4,372 to 10,296; median 8,411 | 5,685 to 7,573; median 6,724 |
| 64, all with the same key | 4,238 to 12,039 | 163 to 315; none failed, and the slowest took 1.9 s |

The second row was lower in six pairs of seven. One pair of profiles showed no cause, and the certifier below 4%. The last row has [since recovered in part](../range-leases.md).

A late transaction can still create a key that was absent throughout, after a recursive delete above it. That replaces no write, and a transaction that read the key does the same.
Tombstones in every record would prevent it; `WithKeyDependency` adds them.

**Tests.** Five more cases of `TestLateWriteUndoesNoWriteOfAnotherClient`, of which the first was the expected failure. For progress, `TestBlindWritersOfAHotKeyCommitInOneAttempt`,
`TestSlowTransactionRunsOnceBesideAWriterOfAnUnreadKey` and `TestContendedTransactionsWithASharedBlindKeyAllCommit`.
