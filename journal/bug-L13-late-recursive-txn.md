# The late recursive copy of a killed `quire txn` undid a newer put

**Found by** a model-made test of the clients, with a proxy that delayed the commit. The command was repeated, a put followed, and the first request then overwrote it.

**Cause.** `txn` and `cp` each had their own code for depending on destinations, and that of `txn` skipped recursive writes.

**Fix.** Both call `txnrequest.DependOnDestinations`. Its first version did not add a missing final slash. A later model-made test showed that it then guarded the wrong keys, and listed outside a token's prefix.
Another showed that a large copy used up the dependencies of later puts, and that keys written earlier in the request were not followed. Named keys now have their own 1,000, and the transfers share another.
A third showed that equal shares left keys of a small request unguarded, that a copy of a copy was not followed, and that 1,000 serial listings took 42 s. The transfers now use their 1,000 in order, and are listed 32 at a time
(`TestLateTxnWithSeveralWritesUndoesNoNewerWrite`). A fourth showed that duplicates used up the limit, so the keys are now sets.

**Cost.** One listing for each recursive copy or move.

**Open.** A key beyond those limits is protected only once the command has been repeated (`TestKnownIssueLateLargeCopyUndoesANewerWrite`). Depending on the whole destination prefix was rejected
without a trial: every large move into a busy folder would conflict, and then lock that folder against its writers.
A `txn` with a snapshot depends only on its reads (`TestKnownIssueLateTxnWithASnapshotUndoesANewerWrite`), since further dependencies at that snapshot would abort requests that the manual allows.
Untried, for both: send the CLI's commits without an id, so that the gateway guards them. An unknown outcome could then not be resolved.

**Test.** The new case of `TestLateCommitOfAnInterruptedCommandUndoesNoNewerWrite` fails without the fix. The reproduction script `late-txn-copy-undoes-newer-put` passes.
`TestLateTxnWithSeveralWritesUndoesNoNewerWrite` has the large copy and the earlier write, and `TestTxnCopiesTheDirectoryOfItsTokenWithoutAFinalSlash` the token's prefix.

The same test saw `import` exit with 5, where the manual says 1. The unknown outcome of the delete of its fence key was not marked as an incomplete transfer: `TestImportWithAnUndecidedFenceExitsAsIncomplete`.
