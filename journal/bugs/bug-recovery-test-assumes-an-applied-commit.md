# A test of forced recovery assumed that a member had applied the last commit

**Found by** repetition: `TestForcedRecoveryAfterACrashUnderLoadKeepsEveryNode/seed=1` failed 4 of 30 runs. No node answered at the acknowledged version.

**Cause.** The test. With no delay between the acknowledgement and the power cut, neither surviving member may have received the commit. The recovery retains it, but cannot prove that its version
means the same in both histories, and so [refuses that version](../version-gaps.md). Release 0.3.0 passed this seed 64 of 64 times, but failed 2 of 80 seeds without a delay.

**Fix.** Timing and seeds are unchanged. In the seed that restarts the members without a delay, the test reads the members' applied versions. Only if neither has the commit, it requires the commit's values at the first later version instead.
