# A damaged log and an old image lost commits

Found by a model-made test of membership. Two of three voters had seven commits. One restarted with a flipped bit in the first of those records, and the other on an old image.
Reads returned old data, the versions were used again, and the status was healthy.

## Cause

Only a majority of damaged voters prevented a recovery. A single one counted as an answer with its intact prefix.

## Fix

Each record has the commit index at its time. A damaged voter reports the highest one in any intact record or in its checkpoint. No voter is admitted without a leader while no log
reaches that index, and the status says why. This refuses only a proven loss, so it costs no availability.

`TestDamagedLogAndOldImageElectNoLeader` and the reproduction script `damaged-log-and-old-image-lose-commit` pass, also with a damaged image.

A model-made test of that fix hid the loss behind a former leader's longer, uncommitted tail. The rule now compares the term too
(`TestUncommittedTailDoesNotReplaceDamagedCommits`; the reproduction script `stale-tail-hides-lost-commits` passes).

## Open: commits that no intact record shows as committed

If only the last commits are missing, or the damage hides all later records, the files equal those of a leader that lost power with an uncommitted tail.
Refusing that too was rejected on paper: one damaged file and a power loss, which are within the fault tolerance, would need an operator.
`TestKnownIssueDamagedLastCommitAndOldImageLoseIt` shows it.
