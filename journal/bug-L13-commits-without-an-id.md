# Commits without an id were guarded only in part

**Found by** model-made tests of the HTTP interfaces. A stalled JSON or gRPC `Commit` without an id undid a newer write if it was recursive,
or was the retry after a conflict. New tests showed the same for a key beyond its first 16, and for a commit with a stated snapshot.

**Cause.** The [guard](bug-L13-late-write.md) took the keys from the request, where those of a recursive write are unknown. And it dropped its dependencies
after a conflict, because commits that share a key would otherwise queue until all had stalled.

**Fix.** One rule, `gateway.WriteGuard`, applies to the planned keys. An attempt does one of two things:

- It depends on every key that it writes. If it stalled before its snapshot, the change journal must also show no newer write of those keys.
- It has no such dependency, and the leader appends it only within the request's first second. The deadline is a time on the leader's own monotonic clock,
  which gateways learn from its responses, so it needs no agreement of clocks and no change of the log.

Rejected: a deadline in log time, which stands still during an election, and a dependency on the whole destination prefix, which any busy folder would break.

## Partial names

The delete of a partial name by a token whose prefix ends inside that name wrote no [folder tombstone](bug-L13-slow-body-after-a-stall.md). It now writes one for the token's prefix.
A guarded write depends on those of the tokens around its key, which also covers a stalled S3 body.

**Still open:** a token that the node did not know when it planned the commit (`TestKnownIssuePutInFlightUndoesAPartialNameDeleteOfANewToken`).
A dependency on every prefix of a key would close that, but takes one read key for each character.

## Tests

`TestStalledCommitIsRefusedOnlyForANewerWriteOfItsKeys`, `TestCommitThatStallsInFlightUndoesNoNewerWrite`, `TestStalledRetryOfACommitUndoesNoNewerWrite`,
`TestLateCommitUndoesNoPartialNameDelete` and `TestStalledPutUndoesNoPartialNameDeleteOfAToken` fail without the fix.

## Cost

A commit without an id that takes over a second gets 503 if one of its keys is written meanwhile, and needs the change journals of those keys if it
waited that long for its snapshot. Commits with a deadline travel in batches of their own. The leader reads its clock just before the append, not atomically with it.
