# A change of the voters stayed pending after a staggered host outage

**Found by** a model-made test on real processes. Release 0.4.0 has it too. No data was lost.

Twelve nodes run on three hosts with f = 1 and a repair delay of 3 s. The four nodes of one host are killed 2 s apart. The dead voter's vote moves
to a node of the same host, which stops next. Shards and blob groups are repaired, but status still reports the change after 90 s. Killing the
four at once passes.

A stop by SIGTERM now takes about 2 s, so stopping a host's nodes in sequence has the same timing.

**Cause.** Without a candidate, the planner kept one of the desired voters, and the leaving one was no longer among them. The dead successor could not be promoted, so the change never ended.

**Fix.** A successor that has failed before its promotion returns the vote to a leaving voter. Only hiding the change in the status was rejected: a pending change also blocks removals, and a restart would wait for both dead nodes.

**Test.** `TestVoteReturnsIfItsOnlySuccessorStopsBeforeThePromotion`.
