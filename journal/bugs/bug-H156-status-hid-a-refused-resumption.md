# The status said "recovering without them" although the return was refused (H156)

A model-made tester found it on real processes. Two of five voters were dormant, the others crashed, and one started on an empty disk. No leader was elected, as designed, but the status named no step. Only `cluster resume` helped.

**Cause.** The status knew only the obstacles in `lossEvidence`. `Witnesses.ResumeWithout` has further ones, such as a quorum that needs a dormant voter, and its error was logged at debug level.

**Fix.** Each refusal of `ResumeWithout` has its own reason and step, and the voter reports the error of its latest attempt. A voter without a failed attempt, such as a dormant one, names `cluster resume`.
A recovery that waits for the term fence names the voters that have not synced it. No condition of a recovery has changed.

**Rejected on paper.** Repeating the test for a dormant voter in `describeWait`: it covers one refusal of six, and can diverge from the original.

**Cost.** A transient refusal is shown until the next attempt ends. A dormant voter makes no attempt, so it names the step but not the cause.

**Tests.** `TestStatusNamesTheRefusalOfAnAutomaticResumption` and a new assertion in `TestRecoveryWithoutALostLeaderWaitsForASyncedFence` fail without the fix. The tester's script passed on five processes, in one run. The other five refusals have no test of their text.
