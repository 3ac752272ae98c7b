# A short pause put new writes into one zone

Found by a model-made test of membership, in [the fix for a crash in a shared zone](bug-crash-in-shared-zone.md). The only storage node of a zone paused for 0.9 s.
The leader opened a blob group on the two nodes of the other zone. When that zone was destroyed, 24 of 51 acknowledged puts were lost.

## Cause

The planner avoided any member of a raised quorum whose heartbeat was overdue, although it still counted as up.

## Fix

It avoids such a member only if another node of its zone can take the data. Reverting the earlier fix was not needed.

## Evidence and cost

`TestOverdueHeartbeatsOpenNoGroupInOneZone` shows it, also for two nodes of one zone that pause together. The reproduction script `short-pause-puts-writes-in-one-zone` passes.
After the crash of a zone's only storage node, commits again wait until it counts as down.
