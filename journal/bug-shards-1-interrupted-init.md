# An interrupted initialization leaves no leader

Found by a model-made test with power losses. Two of three nodes lost power before they had stored their identities. They restarted with `--join`, as the error advised, and no leader was elected.

## Cause

An empty node gets a new disk id at each start, so it can only join as a new member, which needs a leader.

## Partly fixed

The error now gives only the step that works, which is to empty all directories. So does the refusal of a second `cluster init`, while the node has only the initial map (`TestRepeatedInitNamesTheStepAfterAnInterruption`).

The cluster still does not form by itself, so the reproduction script fails (`TestKnownIssueInterruptedInitLeavesNoLeader`). Giving an empty node the id of its address was rejected on paper: two lost
disks beside an early image look the same, and the cluster would restart empty. Letting a second `cluster init` replace a cluster that has only its initial map has the same flaw.
Storing the disk ids in a first phase was rejected on paper too. A copy of a directory without an identity could then regain its node id and vote as a new voter, which the disk id in memory rules out.
An interrupted initialization has acknowledged no commit, so emptying the directories loses nothing.
