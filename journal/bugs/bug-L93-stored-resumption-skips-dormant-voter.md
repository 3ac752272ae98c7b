# Voters that knew of a resumption skipped the dormant voter that it had counted (L93)

Found by the voter model, once it had resumptions beside a dormant voter, and then shown on three processes. C was dormant, B died, and `cluster resume` let A and C commit. A restarted on an image from during the command, beside B and without C.
A and B elected a leader, and an acknowledged object got `not_found`. The model needs only one faulty voter: B may have rejoined first, and the image may be A's or B's.

**Cause.** A leader counts a dormant voter after a forced recovery, before any log says so. Each recovery still exempted that voter, although the node had stored the resumption that names it.

**Fix.** A dormant voter is required if it took part in the newest forced recovery or resumption that the node has stored, until a later configuration is committed. No voter counts it by force from then on.
With that rule alone the model found a second loss: A's log was damaged, C ran on an image, and the damage counted as the only fault. C now counts among the voters that may be faulty.
The first form no longer asked the witnesses during that wait, so the status advised `resume` although members had later commits. `TestDormantVoterIsNotSkippedWhileAMemberHasLaterCommits` showed that.

| Option | Verdict |
|---|---|
| Do not count the left-out voter until the dormancy has ended | Tried in the model. It is safe with one restart, but not with two, since a restarted C [campaigns with the most recent log](bug-W24-resumed-dormant-voter.md) |
| Also let C not count its own vote | Rejected on paper. Elections, held votes and read rounds all assume that it does |

**Cost.** If C dies in the seconds between the start of the command and the end of its dormancy, a restart of the others needs another `cluster resume`. No format changes. A voter of 0.5.0 still skips C.

**What remains.** Neither A's image nor B may have stored the resumption, which is [W24's open case](bug-W24-resumed-dormant-voter.md). A dormant voter that missed the command [is not counted](bug-L117-unnamed-dormant-voter-is-counted.md).

## The model

`dormancymodel_test.go` adds a resumption and damaged logs to the model of membership changes, which now also has the floor from a dormant voter's log. All rows have three voters.

| Faults | Terms | Restarts | States | Violation |
|---|---|---|---|---|
| A resumption, and old images within the tolerance | 3 | 2 | 2,469,081 | None. One without the fix |
| The same, and damaged logs | 3 | 2 | 7,005,062 | None. One without its second part |
| A dormancy, old images and damaged logs | 2 | 2 | 703,090 | None |
| A resumption and one more image, if the dormant voter answers | 3 | 1 | 399,621 | None. One without the floor from its log |
| The same, if it is silent | 3 | 1 | 31,675 | W24's open case |

The new cases take about 60 s of processor time and 2.2 GB. The model has no witnesses and no proof of an image by the commit index, which only refuse more. It has no survey either, so [H60](bug-H60-resumption-without-a-slow-voter.md)
and [KH22](bug-KH22-voter-in-a-later-term.md) are outside it. Five voters with a resumption beside dormant ones are explored only [from one state](bug-L117-unnamed-dormant-voter-is-counted.md).

**Tests.** `TestStoredResumptionRequiresItsDormantVoter` fails without the fix, and `TestDamagedLogIsUncountedBesideARecoveringForcedDormantVoter` has its second part. On three processes the earlier build answered 404.
That was one run. With the fix the read got 503 until C ran, and then the object, in both of two runs.
