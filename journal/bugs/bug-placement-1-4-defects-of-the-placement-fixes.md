# Four defects of the fixes for full disks, seeds, drains and connectivity

A model-made test of those fixes found them on real processes. Its reproduction scripts now pass.

| Script | Cause | Fix | Test |
|---|---|---|---|
| `full-disk-bypasses-seed-check`: an old image led a second cluster | The vote moved off a full sole voter without seeds, and the growth check sees only the leader's | Such a voter keeps its vote unless it is drained. So a full one needs a restart with `--join`, as the status says | `TestFullSoleVoterHandsOverOnlyWithASeed` |
| `balancer-seed-allows-stale-leader`: an old image served overwritten data | Its own answer at a load balancer counted for the member that the seed stood for | Only that member's answer counts | `TestOwnAnswerAtASeedAdmitsNoOldImage` |
| `restart-ends-drain-and-drops-journal` | Only a node that was up counted as the holder of a journal | It counts until the repair delay has passed | `TestSilentNodeKeepsTheOnlyJournal` |
| `leader-that-cannot-dial-stops-repair` | The leader took the nodes that it could not dial for down, and kept its role | It hands over to a voter that can dial a majority | `TestLeaderThatCannotDialMostNodesHandsOver` |
