# Blob groups without enough complete members are never repaired

**Found by** model-made tests of the operator's tools and of the known limits. **Open.**

`startMove` starts no move of a group whose running, complete members may lack one of its chunks. In two cases nothing ends that state.

| How it shows | The fix to try | Test |
|---|---|---|
| Two of a group's three members are destroyed, replaced and removed with `--force`. The surviving copy stays the only one, and the status advises starting the removed nodes | After a forced removal, take the surviving members' chunks as the whole group | `TestKnownIssueSurvivingCopyIsNotRepairedAfterForcedRemovals` |
| A storage node dies, and a peer restarts cleanly before the repair. The peer cannot compare its chunks with the dead node's, so `cluster remove` needs `--force` | Copy the union of the running members' chunks at once. To drop `--force` too, the peer needs a proof that its disk is no old image | `TestKnownIssuePeerRestartMakesARemovalNeedForce` |

The reproduction scripts `forced-removal-never-repairs` and `peer-restart-needs-forced-removal` still fail. See [bug-H7-shard-repairs.md](bug-H7-shard-repairs.md) for shards.
