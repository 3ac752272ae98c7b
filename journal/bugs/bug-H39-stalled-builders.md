# A stalled builder kept its partition, standbys shared its host, and page tokens ended early

**Found by** a model-made tester. Each row has a reproduction script, which passes now.

| Script | Cause | Fix |
|---|---|---|
| `stalled-builder-keeps-partition` | A builder pauses until it has persisted. The planner replaced a stalled one only during a handover, and nothing reported a failing write | The builder reports the wait and failed writes. The partition then fails over to its standby |
| `standby-shares-builder-host` | A move makes the previous builder the standby, and hosts were checked only for a partition without one | Once the partition is current, such a standby is replaced |
| `page-token-expires-after-one-minute` | A generation was leased for 60 s, and the restore of an older one is bounded by size | The lease lasts for the read window, between 1 and 10 minutes |

A handover instead of a failover was rejected: it waits 30 s for a persist of the stalled node. A node with failed writes probes its directory every 5 s, and receives no partition until 30 s after the last failure,
so the balancer does not return it. If no node can write, nothing moves and the status says so.

**Cost.** Twice as many leased generations, within the same memory bound. **What remains:** that bound may still end a lease on a small, busy node. A scope that exceeds the limits of a restore then gets `snapshot_too_old` within the read window
(`TestKnownIssueLaterPageOfALargeScopeFailsWithoutItsLease`). A fix needs a restore that streams the scope instead of holding it; that was not attempted.

**Tests.** `TestUnwritableBuilderLosesItsPartition`, `TestStalledBuilderLosesAPartitionThatWaitsForItsDisk`, `TestStandbyLeavesTheHostOfItsBuilder` and `TestLaterPageOfALargeDeletedScopeWorksForTheReadWindow`.

`stalled-builder-keeps-partition --unwritable` passes too.

## Two leads that are no bugs

- **A builder that sends heartbeats but accepts no connection.** With its port dropped by nftables, the leader counted it as down, and searches worked after 14.6 s. `TestMemberThatBecomesUndialableStopsNoSearch` covers it.
- **An index that was persisted ahead of its replica, after a return with lost voters.** `TestIndexOmitsACommitThatAResumptionLost` builds that state and passes. A resumption changes the drop id, and a rewind deletes the index directory.
  The test also passed with both removed, probably because the version gap forces a comparison with the store, so it does not guard either mechanism alone.
