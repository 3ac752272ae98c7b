# No storage node rejoined after a recovery from the image of a replaced voter

Found by a model-made test of [the rule against recoveries of removed voters](bug-members-2-wrong-history-prevails.md). Two voters were imaged, one was replaced, and `cluster recover` continued from both images.
Every object stayed unavailable, and the only advice was to empty the storage nodes.

## Cause

A node followed no recovery of a voter that it knew as removed, even if its own history had no voters left.

## Fix

A node without a leader probes the addresses of its voters. If a majority of them runs a recovered history, the operator has emptied or reverted them, and the node follows.
Refusing only a recovery all of whose voters were removed was rejected on paper: it would rewind a running cluster that had removed one of them.

## Evidence and cost

`TestStorageNodesFollowAMajorityOfTheirVotersIntoAnotherHistory`. The reproduction script `recovery-strands-storage-nodes` passes.
A node without a leader probes each of its voters whenever it is offered such a history.
It also [rules out later voters](bug-voters-stale-map-follows-other-history.md).

The same defect failed `TestSecondRecoveryFromOlderDiskImagesFencesTheFirst`. A bisection gave 10 failures in 10 runs on each of 21d3739 and 3bbc076, all with "node 0 did not rejoin", and none in 10 on the next commit, dc5c4a0, which is this fix.
No timing is involved: node 0 has a recovery that the other history lacks, so `mayFollowHistory` always refuses, and two of its three voters run that history, so `areVotersReplaced` holds.
