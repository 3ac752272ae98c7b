# A clock step hid a write from a date that no gateway had recorded

**Found by** a model-made test of [date periods](bug-W8-shared-date.md). A gateway stated a date while commits failed, or an earlier release did. Most voters'
clocks stepped back, and a native write replaced the object. Date conditions took it for unmodified.

**Cause.** All evidence of a step came from commits of S3 gateways. Without those, the cluster's state equalled that of an object that was written once.

| Option | Verdict |
|---|---|
| A date without a closed period counts as modified | Wrong in plain use: `If-Unmodified-Since` with yesterday or tomorrow would fail for an unchanged object. Also incomplete: any later read closes the period, behind the hidden write |
| Refuse a read whose date cannot be recorded | Makes objects unreadable on full disks, and misses earlier releases |
| A floor under the change times | One wrong forward step moves it for good |
| The log keeps only the latest time that it has reached | After a corrected step of a year, no object matches its own date for a year |
| The log keeps the spans of time that had commits | Chosen |

Log entries now have the wall time of a majority of the voters. The certifier keeps up to 64 spans, each with its last version, and starts one at a backward step of over 2 s, or at a
commit after a minute without any. The part of a span that a later one reaches again is a repeated time. An S3 gateway counts an object with a higher version as modified since
each such date. A backup stores the ranges as dropped dates, because versions do not survive a restore.

**Wrong guesses.** Looking only at entries with commits missed a step after which the next write fell into the same second again. Letting the first span of every cluster begin in 1970
made a restored object fail its own date; only an upgrade and a restore do that now.

**Tests.** `TestClockStepHidesNoWriteAfterAGatewayLosesAPendingPeriod` was the expected failure. See also `TestClockStepDuringARestartHidesNoWrite` and the property test
`TestEveryTimeBeforeABackwardStepIsRepeated`. A process cannot step its own clock, so no step was tried on real processes.

**Cost.** A few comparisons for each entry. A date condition that passes asks the leader if the object is newer than the gateway's last answer.

**A step before a restore** is in no log. The restore records the objects' dates that its cluster's clock has not passed, and every version counts as modified since those
(`TestClockStepBetweenABackupAndItsRestoreHidesNoWrite`).

**A fast clock** gave dates that no span covers. A node that is over 1 s ahead of the majority now uses the majority's time. Capping it at once was rejected: after a suspend, or a
forward step of all clocks, the samples are the ones that are wrong. So a local step discards them, and the next commit waits one round trip for new ones
(`TestUnrecordedDateOfAFastClockHidesNoWrite`).

**A step during the stop for the upgrade to 0.5.0** was first left open, since the log of 0.4.0 has no wall time. A scan of every object's change time would miss the deleted objects.
But the log's files have modification times. Each voter stores the latest with its migrated identity, and the first leader commits its own with the restart mark, before any transaction.
The first span then ends there (`TestClockStepDuringAnUpgradeRepeatsTimes`). A copy of the data directory after the step, without its file times, erases that evidence.
