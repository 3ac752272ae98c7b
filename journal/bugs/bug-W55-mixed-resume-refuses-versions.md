# A leader of 0.5.0 refused the versions that a resumption had kept

Found by a model-made tester, as a regression of [L38's fix](bug-L38-versions-assigned-twice.md). During an upgrade, a voter of 0.5.0 had the longest log after `cluster resume`, and was elected.
A read at the last acknowledged version gave `snapshot_too_old`, also after the upgrade.

**Cause.** That release ignores `Recovery.is_resumption`, and records the gap of a forced recovery.

**Fix.** `cluster resume` is refused while a voter of 0.5.0 could win the election, and says to restart it on the new release. A leader of this release also corrects such a gap.
The aliases that the cluster named meanwhile stay valid.

| Option | Verdict |
|---|---|
| Give the old leader the right version in `Recovery.retained` | Rejected on paper. Nobody knows the version of an entry before it is applied, and a higher one accepts lost versions |
| Let a new voter take the leadership at once | Rejected on paper. 0.5.0 accepts no request for a transfer, and a campaign under load deposes the leader without winning |
| Refuse the automatic return too | Rejected. Five voters must return beside one empty disk |

**What remains.** No fix of the following case was attempted, and none is shown to be impossible. It refuses reads, and loses nothing. If the voter of 0.5.0 has the only longest log, Raft elects no other,
and only that leader can change the map. Left to try: a voter of this release could withhold its vote from one of 0.5.0 with an equal log, or each node could correct the gap in its own copy of the map. After an automatic return with such a leader, those versions are refused until a voter of this release leads. The error names an alias. No test runs two releases through that return.
A model-made script with random mixes of both releases showed such a gap in 2 of 20 rounds, both automatic, and lost nothing. That figure understates it: a later model-made test met the gap in three consecutive automatic returns of a mixed cluster.
Expect it whenever a voter of 0.5.0 has a longest log. In the simulator, such a voter beat a new one with an equal log in about 7 of 10 elections.
`TestKnownIssueVoterOfTheEarlierReleaseLeadsAfterAnAutomaticReturn` shows that election. It cannot show the refusals, since its voter only reports the earlier release.

**Cost.** While releases are mixed, `cluster resume` may need a restart of the remaining voters on the new release.

**Tests.** `TestResumeIsRefusedWhileAVoterOfTheEarlierReleaseMayLead` fails without the refusal. `TestLeaderCorrectsALegacyGapOfAResumption` plants such a gap, and fails without the correction. `TestLegacyGapOfAResumptionIsCorrected` checks the aliases.
The reproduction script `mixed-resume-refuses-acknowledged-versions` now meets the refusal. A copy that expects it and upgrades that voter passed 3 of 3 runs.
