# A crash in a shared zone delayed commits by over 2 s

Found by a model-made review of a test, which measured only a graceful stop. Two of three storage nodes shared a zone, so each write needed all three. After a crash of one, a put took 2.5 s.

## Cause

The leader opened a blob group without the node only once it counted as down, after 2 s, and in its next pass, up to 1 s later.

## Fix

The leader suspects a member of such a group after 0.4 s of silence, and runs a pass at once. A standing spare group of two members was rejected on paper, since the repair rules would need an exception for it.

## Evidence and cost

`TestCrashInASharedZoneDelaysWritesBriefly` allows 1 s of simulated time. A first threshold of 550 ms gave up to 827 ms, and the writer's next retry would have exceeded the limit.
A pause of such a node now adds a group too. At first it also cancelled a move to that node (`TestOverdueHeartbeatCancelsNoMove`). The early reaction therefore stops at six groups for each node.

A [required member](../required-member.md) has replaced this fix, which left the crash of a zone's only storage node at over 2 s.
