# Shard repairs that were slow or did not start

## Hot keys: fixed

Found by a model-made test of storage: with two manifests of 30 KB and 100 updates a second each, replacing a node took over
3 minutes. Each 1 MiB page of the transfer decoded the whole history of its key.

An export now first tries to fill its page from the cursor's key alone. It skips the newer records with the
[shortcuts](bug-H9-pinned-read-of-rewritten-folder.md), and stops once no older record can belong to the page. A cursor with a chain
address would have changed the protocol. `TestExportOfAHotKeyDoesNotRereadItsHistory` allows 20,000 file reads, and took 104,914
before. The reproduction script `hot-key-slows-repair` passes. The cost is a second pass over one chain for each other page.

History that the source had itself imported is in the opposite order, and was still decoded in full. A shortcut now also has the highest
version of its run, and the export reads the runs in that order. `TestExportOfAnImportedHotKeyDoesNotRereadItsHistory` shows it, also with later commits and after a restart.
It costs 8 bytes of memory for each page and shortcut.

## A range without a source: fixed

Found by a model-made check of the known limits. A damaged replica repaired nothing while one of its ranges had no reachable intact
copy, because its only repair was a reset of the whole store.

When it cannot reset, the replica now reads each of its shards to locate the damage. It empties the damaged ones that a peer has intact, and imports them
again, as well as newly assigned ones. It reports the intact ones to the leader. A damaged page of a range that stays forbids checkpoints
([bug-L11-read-errors-delete-data.md](bug-L11-read-errors-delete-data.md)), so the repair needs none: the journal keeps following the range, and a crash returns to the
damaged state. The range counts as durable only after a checkpoint.

A peer that is damaged elsewhere is a valid source for this, but not for a reset. Otherwise three replicas with different damaged ranges could all reset at once.

`TestRangeWithoutASourceDoesNotBlockTheRepairOfOthers` and `TestRepairOfOneRangeKeepsAnUnreadableSoleCopyOfAnother` show it. The reproduction script
`lost-range-freezes-other-ranges` passes. While damage remains, the scans take up to a tenth of the time, at the rate of background work.

A replica has one applied version. So it still stops all its ranges at 64 MiB of writes to a damaged page without a source, or once the feed has dropped
commits of such a range.
