# The late recursive copy of a killed `quire txn` undid a newer put

**Found by** a model-made test of the clients, with a proxy that delayed the commit. The command was repeated, a put followed, and the first request then overwrote it.

**Cause.** `txn` and `cp` each had their own code for depending on destinations, and that of `txn` skipped recursive writes.

**First fix.** Both called one function that listed the sources and depended on the destinations. Its first version did not add a missing final slash. A later model-made test showed that it then guarded the wrong keys, and listed outside a token's prefix.
Another showed that a large copy used up the dependencies of later puts, and that keys written earlier in the request were not followed. Named keys then had their own 1,000, and the transfers shared another.
A third showed that equal shares left keys of a small request unguarded, that a copy of a copy was not followed, and that 1,000 serial listings took 42 s. The transfers then used their 1,000 in order, and were listed 32 at a time
(`TestLateTxnWithSeveralWritesUndoesNoNewerWrite`). A fourth showed that duplicates used up the limit, so the keys became sets.

Three gaps remained. Two had known-issue tests: keys beyond those limits, and a `txn` with a snapshot. The third was found by reading: from the 33rd transfer on,
a listing was cut to the unused part of the limit, although its first keys might be duplicates.

**Fix.** The listings and limits are gone. `cp`, `mv` and a `txn` without an id set `CommitRequest.depends_on_writes`, and the gateway, which has the plan, makes the record depend on every written key
and on the tombstones around each destination. A key that is both read and written adds no byte to a record. If the tombstones would exceed its limit, one range under the common prefix replaces them.

- After repeated conflicts that are not on a recursive source, the retry also locks its written keys and destinations, as at most 256 groups. A commit into over about 1,500 folders depends on ranges of tombstones,
  so a lock now also blocks the recursive deletes of empty folders below it. Without that, a copy lost 2,032 attempts in 10 s.
- A `txn` with a snapshot first commits at that snapshot. After a conflict it takes a new one, certifies its reads and operands with a record without writes, and commits at the new one.
  If that record aborts, or a destination has become occupied, it reports the first abort, whose id belongs to its writes. The id of a retry can be resent with the stated snapshot.

Rejected: listing all destinations in the CLI, whose ranges can exceed the record limit; a dependency on the destination prefix, which conflicts with unrelated keys;
and commits without an id, whose unknown outcome cannot be resolved.

**Cost.** One new request field, which earlier nodes ignore, so these commands are unguarded there. No stored format changes. A contended retry delays the writers of its destinations, and in the worst case,
deep trees without a common prefix beside recursive deletes, all writers. A record within a few kilobytes of its limit may now be `too_large`. Each retry of a `txn` with a snapshot and reads or operands takes a version without writes for each 2 MiB of them.
In single runs on one node, a copy of 100,000 keys beside four writers of its destinations took 0.8 s instead of 0.2 s, and their slowest put 0.3 s instead of 0.1 s.
On three nodes, 16 callers whose requests state a snapshot and share a blind key committed 555 times in 8 s instead of 880. With 21 callers of mixed commands on one folder of 3,000 keys, none failed,
but such a `txn` took up to 10 s instead of 1.6 s, because it queues for its lock behind the large copies.
Its validation differs from the plan in two ways: it includes an operand that an earlier recursive transfer of the request has written, and it accepts a recursive destination that was created and deleted again.

**Regressions.** A model-made test of this fix found three:

| Effect | Cause | Fix and test |
|---|---|---|
| Commands and HTTP puts on one key fell to 10 commits a second, and up to 55% of the puts got 503 | Every second retry took a prefix lock | Before the eighth conflict, only a recursive commit or one of over 1,000 writes locks its destinations, if it is slow or lost on different keys, and never the empty prefix. `TestWriteDependencyLocksOnlyWhenATurnIsInsufficient` |
| A `txn` of 10 MB over a link of 1 MB/s aborted on a key that it had not read | Each retry sent its bodies after its snapshot | They are uploaded before the next snapshot. That `txn` takes 32 s, against 11 s unguarded. `TestWriteDependencyCommitsOverASlowLinkBesideAnotherWriter` |
| The resend of an undecided retry always exited with 5 | It was refused, since it would skip the validation | It validates first, and resolves the id if that aborts. `TestUndecidedIDWithANewerSnapshotSkipsNoValidation` |

With 32 callers and four HTTP writers on one key, none is refused now, but requests with a snapshot commit about a quarter as often as unguarded ones.
From reading, a request whose keys and small bodies alone take over 8 s to send can still lose every conflict on a busy key, like any `Transact` that outlasts a lock.

**Other paths, by reading.** None has such a threshold. `rm --recursive` depends on its prefix. `import`, the object batches of `restore`, S3 `DeleteObjects`, and JSON or gRPC commits without an id depend on each key.
Above 1,024 unresolved commits, the Go client resolves the oldest instead of forgetting it.

**Tests of the three gaps.** `TestLateLargeTxnUndoesNoNewerWrite`, `TestLateLargeTransferUndoesNoNewerRecursiveDelete`, `TestLateTxnWithASnapshotUndoesNoNewerWrite` and
`TestLateTxnWithOverlappingTransfersUndoesNoNewerWrite` fail with only the first fix. `writedependency_test.go` covers progress beside other writers, the record limit, and which changes abort a `txn`.

**Test.** The new case of `TestLateCommitOfAnInterruptedCommandUndoesNoNewerWrite` fails without the fix. The reproduction script `late-txn-copy-undoes-newer-put` passes.
`TestLateTxnWithSeveralWritesUndoesNoNewerWrite` has the large copy and the earlier write, and `TestTxnCopiesTheDirectoryOfItsTokenWithoutAFinalSlash` the token's prefix.

The same test saw `import` exit with 5, where the manual says 1. The unknown outcome of the delete of its fence key was not marked as an incomplete transfer: `TestImportWithAnUndecidedFenceExitsAsIncomplete`.
