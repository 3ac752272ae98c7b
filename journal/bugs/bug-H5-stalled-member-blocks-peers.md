# A stalled disk filled the other disks and blocked moves

Found by a model-made test of storage, which blocked the writes of one node of three.

| Effect | Cause | Fix | Test |
|---|---|---|---|
| The other disks filled with bundles | The stalled replica sent heartbeats, so it held the feed floor for 1,000,000 commits of any size | It holds the floor only for the read window | `TestStalledReplicaHoldsTheFeedFloorForTheReadWindow` |
| Drains and repairs did not end | The member could not store the move's map and refused its inventory. One reachable member's error failed the whole comparison | A member that reports a stall and fails counts as unreachable | `TestStalledMemberDoesNotBlockAMove` |
| The stalled node refused gets after a join | Its map lacked the new groups | It asks all nodes that it knows | `TestStalledNodeReadsFromAGroupThatItsMapLacks` |

Ignoring every member's error was rejected, since one that is only slow to get the map would leave the joining node unverified.
The reproduction scripts `stalled-disk-fills-other-disks` and `stalled-disk-freezes-map` pass.
The cost is that a replica copies its ranges after a stall that
outlasts the read window.

That left the stalled node without data that had moved wholly to nodes that it did not know. After four nodes had joined three, its gets
failed with `unavailable` while its `/readyz` returned 200, because a node adopted a map only once it had stored it.

A node now has a second view for routing. While its disk is stalled, it fetches new maps into that view without storing them. The gateway, the
clients of other nodes and the choice of the heartbeats' recipients use it. They keep nothing on the disk, and were always allowed to
run on any older map, so a crash that takes them back is harmless. The holder, the replica, the voter and the reported epoch keep the stored map.
Adopting the map everywhere was rejected: after a crash, a holder could acknowledge a write at an epoch whose inventory it had already given away.
Failing `/readyz` would not have helped clients that name the node. `TestStalledNodeServesMovedData` shows the fix, and `TestStalledNodeBlocksNoDrain` that drains end during a stall. It costs one more copy of
the map during a stall. A stalled node that builds an index partition still follows the stored map for that.
