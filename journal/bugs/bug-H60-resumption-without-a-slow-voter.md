# An automatic return fenced a voter that the others waited for

Found by a model while it looked for the cause of a tester's run in which five voters had no leader for 48 s. A voter answers the other voters as soon as its log is open, but the survey of the members only once its storage is.
Beside an empty disk, the others then enforced a resumption without it, although their recovery still needed its answers. It normally adopts that resumption later, and a second one ends the wait, at the cost of one more version gap.
By reading, a voter that has seen more than the survey knew would refuse it for good: it rewinds only on a leader's word, and the others wait for it. Two attempts to build that state in the simulator did not produce it.

**Cause.** `ResumeWithout` compared the voters' lists of missing ones with the lost ones, and ignored the survey's silent members. `cluster resume` makes the operator name those.

**Fix.** The automatic return needs a survey that every voter has answered, except the lost and dormant ones.

**Cost.** The return waits for the slowest voter's storage, as its election already did.

**Test.** `TestAutomaticReturnWaitsForAVoterThatMissedTheSurvey` fails without the fix.

## The outage of 48 s is still unexplained

The tester's seed, recovered from its log, shows that a restarted voter was paused 6 s after the start, for 6 s. That is during the resumption's wait, so it had probably answered the survey, and this bug is not the cause.
Afterward it answered nobody, so it had exited or was fenced; its log is lost. Reading the suspend, the fence and the transport showed no way to either.
On real processes, 184 rounds with such a pause at that moment all returned, 88 of them on the code from before these fixes. So did about 200 rounds with an earlier pause on that code.
