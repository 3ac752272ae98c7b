# An import that waited for space flooded the log, and its stall was rarely reported

**Found by** a model-made test of the fixes for full disks. While commits arrived, the replica logged 79 equal warnings in 30 s, and a fifth of the statuses showed its disk as stalled.

**Cause.** Each call of `waitForSpace` cleared one shared flag, also the applier's calls, which did not wait.

**Fix.** Only a call that has waited long enough to set the flag clears it.

**Cost.** None.

**Test.** `TestCallerWithSpaceHidesNoWaitingImport` fails without the fix.

## A stall that outlasted the node's shards

The same test saw a full node stay "stalled" after its shards had moved, so the status tolerated no failure. The applier kept waiting for space for a block of the dropped ranges. That wait now ends once
the block is superseded (`TestSupersededBlockDoesNotWaitForSpace`), at no cost. The reproduction script failed 2 of 6 runs before, and none of 12 after. With no free byte the replica cannot drop its ranges, and stays stalled.

A later model-made test found a second cause. An import that timed out without space did not read the map again, so the node went on trying each source of each former shard
(`TestUnassignedImportsStopWaitingForSpace`).

A third cause was that wait itself, of up to 35 s, which ignored the map. On real processes a node stayed stalled for 20 s after its last shard had moved to a new node, and for none after the fix.
The wait now ends once the range is unassigned (`TestImportStopsWaitingForSpaceOnceItsRangeIsUnassigned`). By reading, the applier's waits for a repair and for the journal's backlog
also outlasted their ranges, and now end with them (`TestSupersededBlockDoesNotWaitForARepair`). Neither change has a cost.
