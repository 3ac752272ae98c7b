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

Model-made tests of that fix found more cases.

**The last retained commits.** The rewind went to the version that a reachable voter had applied. It so discarded the rest of the retained log, whose bundles the dropped
history had reclaimed. No replica could advance, and the status was healthy. A first proof, by the term in which a node had seen its newest commit, failed after any election.
The watermarks now list the last version of each recent term, nodes store that list, and the version gap has that of the retained log. Two histories are equal through
the lower end of any term that both have. Comparing bundle hashes was rejected, because a replica stores only its own ranges of a bundle.

A replica below the last retained version no longer counts as serving, and copies its ranges from a peer after 10 s without progress. If no proof covers that
version, the replaced files stay in `shard.before-rewind-VERSION`.

**Dropped joins.** If the dropped history had moved data to nodes that joined in it, those were no members, and stopped with the only copies. They now rewind and join under new
ids, and the members take their data as that of former holders. A rewound member reports the addresses of such nodes until they are members, if they were a write quorum of a blob group.
If the dropped history had also removed all members, nobody took that data. The leader now adds such holders to a shard or group none of whose members has responded for 10 s
(`TestDroppedRemovalOfAllStorageNodesStrandsNoData`, and the reproduction script `dropped-replacement-strands-shards`).

**A long dropped history.** A node that ran for longer than the read window after the first dropped commit has reclaimed the values that later commits overwrote, and the
traces of deletes. No rewind can restore them. It used to stop, with its chunks. It now rejoins without those ranges, keeps their files, and is a problem in the status.

**An entry that never committed.** The retained log may end with an entry that the dropped history replaced, and whose bundle it reclaimed. Its shards stayed unavailable for good.
The version gap now marks the commits that no reachable node had seen as unconfirmed, and their outcomes are withheld. The leader confirms each that a replica has applied. It discards one
if all its replicas are stuck below it, all storage nodes and holders are up, none of the running nodes has its batch, and no commit that stays has a snapshot that includes it.
The feed then omits it, and its outcome is an abort.

Deciding before the recovery was rejected on paper. Holders that have reclaimed the bundle have usually seen dropped commits, so the recovery runs only while they are silent, and an acknowledged
last entry then looks the same. Dropping the tail would lose that commit, and refusing would leave no command that works.

## Evidence

`TestRetainedDataOfFencedNodesStaysReadable`, `TestVoterWithoutDroppedCommitRejoins`, `TestRewindAfterElectionKeepsRetainedCommits`, `TestReplicaCopiesRetainedCommitsWithoutBundles`,
`TestNodesWithDroppedJoinsReturnWithRetainedData` and `TestNodeWithReclaimedVersionsRejoinsAndReportsThem`. The fourth first passed without its fix: a few bundles are reclaimed only once a
restart has ended their log segment. `TestRandomForcedRecoveries` has no early end any more, requires that every
node rejoins, and passed 300 seeds. The reproduction scripts `recover-fences-all-holders` and `recovery-stops-node-without-dropped-commit` pass.

`TestRetainedEntryWithoutABundleIsDiscarded` shows the last case, in simulation only.

## Cost

The outcomes of the last retained commits are unavailable until a replica has applied each of them.
The node copies its shard store once. Under load, each node rewrites its identity once in each conflict window. Watches cannot resume before the recovery if all replicas were rewound.
