# An empty disk and an old image lost acknowledged commits

Found by a model-made tester, and listed before as a limit. Three voters and three storage nodes were killed right after a commit. One voter returned on an empty disk, and one on an old image.
The voters returned by themselves, without the commit. Release 0.4.0 had waited.

**Cause.** [With f lost disks](../lost-voters.md), the voters relied on the storage nodes to expose an old image. Those sync a commit up to a second after its acknowledgement.

**Fix.** The voters return by themselves only if one more old image could hide no commit: fewer than f disks are lost, in each configuration that may be in effect.
Otherwise they wait for `cluster resume`. Five voters still return beside one empty disk. Each such return is also [fenced](bug-L38-versions-assigned-twice.md).

| Option | Verdict |
|---|---|
| Sync each decision at a storage node before the acknowledgement | Rejected on paper. It adds a round trip and a sync to every commit, and that node may be the late one |
| Shorten the sync interval | Rejected. It only narrows the window |

**Cost.** New waits for an operator after a restart of all voters: three voters with one empty disk, whatever the storage nodes, and five with two.
A voter whose id is retired, and that the Raft configuration still has, counts as such a disk.

**Tests.** `TestEmptyDiskAndOldImageWaitAlthoughNoReplicaHasTheCommit` replaces the expected failure. The model loses a commit in 12 steps with one lost voter of three and one old image,
and none with one of five (`TestReturnWithoutAVoterBesideOldImages`, `TestRecoveryRuleIsSafe`).
The reproduction script `empty-disk-and-old-image-return-without-commit` passed in both runs: the read got `unavailable`.
