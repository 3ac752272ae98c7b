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

The stalled node still adopts no map. It cannot read data that has moved wholly to other holders, or to nodes that it does not know.
That part is **open**: after four nodes have joined three, gets at the stalled node fail with `unavailable` while its `/readyz` returns 200.
A node adopts a map only once it has stored it. The fix to try is to route reads by the newest map in memory, and otherwise to fail `/readyz`.
`TestKnownIssueStalledNodeIsReadyButCannotReadMovedData` shows it.
