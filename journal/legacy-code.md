# Code for old programs

**Problem.** Several mechanisms existed only for programs of 0.5.0 or earlier. Each was checked for stored data or backups that need it.

| Code | Finding | Result |
|---|---|---|
| The refusal of `cluster resume` beside a voter of 0.5.0, the correction of its gaps, and the end of its suspension of tokens | Only a cluster that mixes 0.5.0 and 0.6.0 reaches them, but it can store their state | Deleted, behind the two refusals below |
| `BeginRestore`'s refusal of 0.3.0, and the backup's refusal of 0.2.0 | Unreachable: the client refuses those nodes first | Deleted. The backup keeps one call before its first file, so that a refused token leaves none |
| The two values of a frame's error flag | Current clients use both | Kept; only the comment was of 0.4.0 |
| `max_cluster_version` in a voter's description | A node of 0.6.0 takes a voter without it for 0.5.0 | Kept for this release |
| The gates of cluster version 6 | A directory of 0.5.0 or earlier opens at version 5, until `finalize-upgrade` | Kept |

**Running nodes.** Raising the oldest cluster version to 6 would refuse those directories too, and an unfinalized cluster of 0.6.0. So a node keeps its range, and also refuses a peer whose release is not adjacent.
`TestNodeRefusesARunningClusterOfASkippedRelease` shows the message with real binaries, and that the node can go back.

**Stored state.** A node refuses a directory at cluster version 5 with a resumption whose gap is missing or uncorrected. This release marks its own resumptions, or it would refuse to restart during one.
A forced recovery of 0.5.0 needs none of the deleted code, and opens as before.

**The rolling check.** `scripts/check-upgrade.sh` now upgrades a cluster of 0.6.0 node by node, goes back by kills, upgrades again and finalizes, in two layouts, while `quire-chaos record` of both releases runs.
Its first run failed by its own fault: the recorders' documents contain the word for which it searches.
