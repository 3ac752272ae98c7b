# Blob groups without enough complete members were never repaired

Found by model-made tests of the operator's tools and of the known limits. See [bug-H7-shard-repairs.md](bug-H7-shard-repairs.md) for shards.

## After forced removals

Two of a group's three members were destroyed and removed with `--force`. The surviving copy stayed the only one, and the status advised starting the removed nodes. No move
starts while the running members of a group may lack one of its chunks, and nothing ended that state.

A forced removal now gives each such group its remaining holders as members, with a write quorum of 1. That is true of the items that remain, takes no writes, and is repaired like a group of a cluster that grows from one node.
A replacement at the same address does not do that by itself, since the status would become healthy after an unnoticed loss. The status names the command, which accepts a retired id.

`TestSurvivingCopyIsRepairedAfterForcedRemovals` and the reproduction script `forced-removal-never-repairs` pass.

## After a peer's restart

A storage node dies, and a peer restarts cleanly before the repair. All data is repaired, but `cluster remove` needs `--force`.

A chunk may have been on only those two nodes, and the peer cannot tell its disk from an old image, so the refusal is true. Two proofs were rejected on paper. A counter in heartbeats misses the writes
after the last one. A token from the clean shutdown is also on an image of the stopped node, unless each start commits its withdrawal before it acknowledges a write.

The members now prove that they need nothing from the dead node. The map records a lease epoch above its chunks. A collection lists every live chunk below it, and each member checks that it has them all.
The handoff ends if a write quorum has, and if the node's bundles are below the bundle floor or every commit is durable in the shards. While a chunk is really missing, collections repeat at their highest rate.

A first fix waited until those leases had ended, since an uncommitted upload may be only on the dead node. Ending such uploads early was rejected, since they nearly always can commit.
A gateway now asks the group's members for each such chunk before it commits it, and its record names the newest check that it knew. From 6 s after the map change, the certifier
makes no decision on a record that missed the check, and the gateway answers `unavailable`. The collection starts then. A forced removal that may lose chunks enforces the same check at once, which stops a gateway with the old map.

`TestRemovalAfterAPeerRestartNeedsNoForce`, `TestUploadThatWasOnlyOnARemovedNodeDoesNotCommit`, `TestAuditKeepsADeadNodeWithTheOnlyCopy` and `TestUploadsThatMissedACheckGetNoDecision` show it.
The reproduction script `peer-restart-needs-forced-removal` passes. The cost is one call for each affected group in such a commit, and an optional field in the record.

A model-made review found that a handoff which was pending across the upgrade had no check, although the check of another group started its audit.
It now gets one (`TestHandoffWithoutAnUploadCheckGetsOne`). That was shown only in the planner.
