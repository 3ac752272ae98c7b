# Shard repairs that were slow or did not start

## Hot keys: fixed

Found by a model-made test of storage: with two manifests of 30 KB and 100 updates a second each, replacing a node took over
3 minutes. Each 1 MiB page of the transfer decoded the whole history of its key.

An export now first tries to fill its page from the cursor's key alone. It skips the newer records with the
[shortcuts](bug-H9-pinned-read-of-rewritten-folder.md), and stops once no older record can belong to the page. A cursor with a chain
address would have changed the protocol. `TestExportOfAHotKeyDoesNotRereadItsHistory` allows 20,000 file reads, and took 104,914
before. The reproduction script `hot-key-slows-repair` passes. The cost is a second pass over one chain for each other page. History
that the source has itself imported is in the opposite order, and is still decoded in full.

## A range without a source: open

Found by a model-made check of the known limits. A damaged replica repairs nothing while one of its ranges has no reachable intact
copy, because its only repair is a reset of the whole store. Nothing is lost, and it still serves its intact pages. Start another
replica of that range.

A repair by range needs a checkpoint that omits the range, and a damaged page of a range that stays forbids checkpoints
([bug-L11-read-errors-delete-data.md](bug-L11-read-errors-delete-data.md)). That was not attempted.
`TestKnownIssueRangeWithoutASourceBlocksTheRepairOfOthers` shows the bug.
