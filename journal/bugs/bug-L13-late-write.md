# A late request undid a newer acknowledged write

Found by a model-made test of the connectors. An S3 delete got 500 while its commit was stalled on the link. The SDK's
retry succeeded, a put succeeded, and the first commit then deleted the new object.

## Causes

1. Blind writes. S3 deletes and parts, unconditional HTTP writes, `rm`, `put`, `import`, and `cp` and `mv` with `--overwrite`
   did not depend on the keys that they wrote. Their callers repeat a request; they do not resolve its id.
2. A dependency alone is not enough: the gateway took the abort for a conflict and ran the transaction again, although its
   caller had gone. That also affected S3 puts, copies and buckets.

## Fix

Each of those writes depends on its keys. Puts use a range of one key (`WithKeyDependency`), because the body of a key that was
read is stored inline, which would have put every small imported file into the metadata store. A recursive overwrite depends
on its first 1,000 destinations, so that its record stays small; a repeated command writes those too.

`latewrite.Guard` runs between the snapshot and the commit of every attempt of both gateways. It asks the kernel whether
the caller has closed the connection. A partition of the gateway's host hides that, so a request with a step of over 1 s
gets one attempt, at a version that the gateway knew before the stall, and 503 if that aborts.

Rejected:

- Resolving the id before answering 500: the stalled link also stalls that, and a killed gateway does nothing.
- Answering success without writing: not linearizable if the newer write had a condition.
- Refusing every slow request: each leader change would fail writes that nobody overtook.
- The signed date, which may be 15 minutes off, and the change time of the target. The latter was tried; it depends on wall clocks and misses a newer delete.

A request that is delayed before it reaches the gateway, and whose disconnect stays hidden, still looks like a new one.
The Go client's `Put` and `Delete` stay blind, since their callers have an id to resolve.
[A second test](bug-L13-stalls-and-false-refusals.md) found gaps in this fix. That entry also says why these two limits remain.

## Tests

`TestLateWriteUndoesNoNewerWrite` and `TestPutThatStallsBeforeItsSnapshotUndoesNoDelete` (S3), `TestStalledWriteUndoesNoNewerWrite` (HTTP) and
`TestLateCommitOfAnInterruptedCommandUndoesNoNewerWrite` fail without the fix. The reproduction script
`s3-late-delete-removes-acknowledged-put` passes.

## Cost

Unconditional HTTP writes read their key, so they need its shard, and those of one key commit one at a time. A key whose queue
exceeds a second gives 503, and so may the first S3 write after a leader change.
On three local nodes, 600 HTTP puts of one key by 64 clients took 1.8 s instead of 0.5 s, and an import of 20,000 files 0.9 s instead of 0.7 s (one run each).
An S3 caller that half-closes its connection before the response gets 503;
`TestDamagedBodiesChangeNothing` did so, and now half-closes only after a short body.
