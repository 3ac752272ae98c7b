# A recovery stopped the only holders of data that it had retained

The journal admitted it, and `TestRandomForcedRecoveries` had been changed to end early there. Nodes that missed a recovery and had seen a dropped commit
stopped for good, with the last copies of older objects. A model-made test of membership found that a voter also stopped if the dropped entries only advanced the log time.

## Cause

A fenced node had no way to discard a part of its state.

## Fix

Such a node stores the confirmed recoveries and map, and restarts in its process. Before any component runs, it exports its shard store at the retained version
into a new store, and deletes its voter state, journal and indexes. It keeps its id and its blobs, and catches up like a node on an old image.

Refusing the recovery while all holders of some data are silent was rejected: once started, they make it be refused too. Handing over only the blobs leaves the shards
unreadable, because their log entries may be reclaimed.

A node that ran for longer than the read window after the first dropped commit has reclaimed the values that this commit overwrote. No rewind can restore
them, so it stops as before, with its data unchanged.

A model-made test of the fix found two more cases:

- The rewind went to the version that a reachable voter had applied, and so discarded the last commits of the retained log, whose bundles the dropped history had reclaimed.
  No replica could advance. A node now keeps them if all that it has seen was committed no later than the retained log's last term
  (`TestRewindKeepsUnappliedCommitsOfTheRetainedLog`). **Open:** after an election in the dropped history that proof fails, so the case remains there, and the status
  does not report the stuck replicas (`TestKnownIssueRewindAfterElectionDiscardsRetainedCommits`, which passes if its election is omitted).
  In that test, one dropped put and 55 s of dropped history suffice. A comparison of bundle hashes with the new log could decide it, and was not attempted.
  Until then such a rewind deletes no shard file: it leaves them in `shard.before-rewind-VERSION` (`TestRewindPreservesAReplicaThatMayHaveRetainedCommits`).
- **Open:** if the dropped history moved data to nodes that had joined in it, those nodes are no members and stop with the only copies
  (`TestKnownIssueDroppedJoinStrandsRetainedData`). They would have to join under new ids with their data, which was not attempted.

## Evidence

`TestRetainedDataOfFencedNodesStaysReadable` and `TestVoterWithoutDroppedCommitRejoins`. `TestRandomForcedRecoveries` has no early end any more, requires that every
node rejoins, and passed 300 seeds. The reproduction scripts `recover-fences-all-holders` and `recovery-stops-node-without-dropped-commit` pass.

## Cost

The node copies its shard store once, and keeps the old one only in that open case. Watches cannot resume before the recovery if all replicas were rewound.
