# After a recovery, all voters ran and elected no leader

Found by a model-made test: `TestTokenRevocationSurvivesARecoveryThatDropsIt` failed in 8 of 100 runs, and a sleep had been added to avoid the case.
A voter that had applied a dropped entry rewinds only on a leader's word. If a recovered voter restarted first, it waited for that voter, and the status said to start a node that ran.

**Cause.** The fenced voter cannot answer the recovery's query, so it counted as silent.

**Fix.** A voter is excluded if it answers an exchange of recoveries, has no leader and no recovery of its own, and refuses one whose version gap is in the asker's map.
It has then acknowledged nothing in this history, or it is itself an old image. Either way its answer would add nothing, so the others recover without it, after the term fence and
[the comparison with the other members](bug-W24-resumed-dormant-voter.md). That adds no version gap. A silent voter is never excluded, since it may have rejoined.

**Rejected.** A rewind without a leader, for [the earlier reason](bug-unapplied-log-overwritten.md#a-voter-that-has-applied-a-dropped-entry).

**Model.** An excluded voter takes no step and is not faulty. There is no violation with three voters and three restarts on old images, nor with five and two (11.6 million states, run once; the test has one).
An excluded voter that is an old image is the model's lost voter.

**Cost.** None. A restart between the election and the gap still needs `cluster resume`.

**Tests.** `TestVoterWithADroppedTickEntryRejoinsWithoutAnOperator` replaces the test that asserted the outage, and fails without the fix. The sleep is gone from both tests.
