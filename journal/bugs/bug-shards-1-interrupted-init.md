# An interrupted initialization left no leader

Found by a model-made test with power losses. Two of three nodes lost power before they had stored their identities. They restarted with `--join`, as the error advised, and no leader was elected.

## Cause

An empty node gets a new disk id at each start, so it can only join as a new member, which needs a leader.

## Fix

| Option | Result |
|---|---|
| Give an empty node the id of its address | Rejected on paper. Two lost disks beside an early image look the same, and the cluster would restart empty without an operator |
| Store the disk ids in a first phase | Rejected on paper. A copy of a directory without an identity could regain its node id, and vote as a new voter |
| Name the manual step, which is to empty all directories | The first fix. It asks for a command that destroys a cluster if it is run on the wrong one |
| A second `cluster init` empties them | Chosen. It was first rejected with the first option. But an operator asks for it, and a directory without a trace of a leader holds as much as an empty one |

A cluster accepts no commit before its first leader has recorded the initial version gap in the map. A node discards its identity only if neither its stored map, its applied map nor its log has a later map, the command lists all
members of that map, and one of them is empty. An identity that the process received in the last 5 s may belong to a running command, and stays. The node records the decision, restarts in place and removes
the identity last, so a further crash repeats the step. The client's retry then initializes the nodes. 

With `CountFromOne` there is no gap, and the manual step remained (KH23). Such a node now qualifies if it has also seen no commit, transaction or token. Damage could hide one, so it moves its files to `dropped-history-*` instead of deleting them.
A first map change in those clusters too was rejected on paper, since it shifts the epochs of every test cluster. The second `cluster init` itself stays: it is the repetition of an interrupted command.

**Tests.** `TestRepeatedInitCompletesAnInterruptedOne`, `TestRepeatedInitCompletesAnInterruptedOneThatCountsFromOne`, `TestRepeatedInitDiscardsNoClusterThatHadALeader`.
