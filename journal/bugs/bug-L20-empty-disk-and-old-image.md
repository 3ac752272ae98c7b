# An emptied disk and an old image lost a commit

The journal admitted it, and a model-made test reproduced it. Of three voters, one restarted empty and one on an old image, and the third had missed a commit.
The object got 404, its version was used again, and the status was healthy.

## Cause

A voter whose disk was known to be lost counted as an answer with an empty log. That spared the operator a command when the other voter had merely
restarted, which nothing can tell from an old image.

## Fix

A lost disk is no answer. A restarted voter without a leader waits, and `cluster recover` continues. That command refuses if a reachable node has seen the commit, and never
reuses a version. Counting a lost disk while two further images would be needed for a loss was rejected: f+1 faults would still give a wrong answer.

## Evidence

`TestEmptyDiskAndOldImageElectNoLeader`. The voter model now allows a lost disk in addition to a minority of old images, and finds no violation; with
`countsLostDisks` it finds one. The reproduction script `empty-disk-and-old-image-lose-commit` passes.

## Cost

If a voter loses its disk, and the others lose their quorum to restarts before a leader has removed it, the cluster needs `cluster recover`, with a version
gap and an index rebuild. `TestNoMajorityForgetsACommit` takes that step in its cases with emptied disks.
