# A stalled disk filled the other disks and blocked moves

Found by a model-made test of storage, which blocked the writes of one node of three.

| Effect | Cause | Fix | Test |
|---|---|---|---|
| The other disks filled with bundles | The stalled replica sent heartbeats, so it held the feed floor for 1,000,000 commits of any size | It holds the floor only for the read window | `TestStalledReplicaHoldsTheFeedFloorForTheReadWindow` |
| Drains and repairs did not end | The member could not store the move's map and refused its inventory. One reachable member's error failed the whole comparison | A member that reports a stall and fails counts as unreachable | `TestStalledMemberDoesNotBlockAMove` |

Ignoring every member's error was rejected, since one that is only slow to get the map would leave the joining node unverified.
The reproduction script `stalled-disk-fills-other-disks` passes. The cost is that a replica copies its ranges after a stall that
outlasts the read window.

These changes do not let the stalled node itself adopt a map. With them alone, the reproduction script
`stalled-disk-freezes-map` still showed it refusing requests after a join.
