# A leader counted a dormant voter that had missed the resumption (L117)

A model found it by reading, as the five-voter case of [L93](bug-L93-stored-resumption-skips-dormant-voter.md). The simulator showed that the voter is counted. The loss was not reproduced: it needs the voter's return within seconds, two old images and no witness.

**Cause.** `cluster resume` and `recover` suspended every dormancy, but a restart requires only the dormant voters that the stored recovery names.

**Fix.** The suspension applies only to those voters. Another one stays dormant until a quorum has committed its return.

**Rejected on paper.** Requiring every dormant voter after a recovery: the resumption itself would then wait for the dead one.

**Second fix.** A restarted dormant voter with the most recent log [campaigns](bug-W24-resumed-dormant-voter.md), and counted every other dormant voter for that. It now counts itself, and those that a restart waits for.
The model has both rules, and five voters from the state in which such a voter has just restarted. With two further restarts, it finds two leaders of one term without this fix, and no violation with it (405,658 states).
From the first state, five voters did not finish in 150 s. `TestDormantVoterWithTheMostRecentLogCountsNoOtherDormantVoter` fails without the fix.

**What remains.** A voter of 0.5.0 still counts all dormant voters.

**Cost.** If a voter that took part dies before that return is committed, the command is needed again. No format changes.

**Test.** `TestDormantVoterThatMissedTheCommandStaysDormant` fails without the fix, with both commands. It was not run on real processes.
