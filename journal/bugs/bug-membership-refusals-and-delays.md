# Six small defects of membership

Model-made reviews found the first by a test, and the others by reading.

| Defect | Fix | Test |
|---|---|---|
| If the other members of every blob group shared a zone, the restart of a storage node delayed commits by over 2 s | The node announces its shutdown, and waits up to 3 s for a group without it. Standing groups of two were rejected, since they have too few copies. A crash must still be detected first | `TestStopInASharedZoneDelaysNoWrite` |
| A removal took nodes with stalled disks for down, and was refused for lack of a majority | They count toward that majority, as they do for commits | `TestStalledNodesCountTowardTheMajorityInARemoval` |
| The planner took a version gap for the lag of a replica, and replaced it | It counts commits | `TestVersionGapIsNoLag` |
| A node that had missed a forced recovery answered `invalid_argument` for a valid upload handle, so clients tried no other node | It reaches the leader before it refuses a signature | `TestFencedNodeDoesNotCallAnUploadInvalid` |
| An append that was read from disk took the voter's start time without its mutex | It takes the mutex | None |
| A restart ignored a changed `--host`, `--zone` or `--role` | The node refuses to start. An omitted flag keeps the stored value | `TestOpenRefusesChangedPlacementFlags` |

A replacement whose host would lower f is still refused, as [every silent fall of f](bug-L4-tolerance-falls-silently.md) is. The manual had said that it needs only a quorum.
