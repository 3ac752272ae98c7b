# S3 date conditions missed a change within one second

An earlier model-made check had recorded this. After a delete and a put in one second, or a native overwrite once the read window had passed, the first
body's date gave 304, spliced two bodies, or allowed an overwrite. Nothing remembered that the key had had another version in that second.

A caller can hold such a date only if a gateway stated it before the second was over. So the gateway now commits a hidden record of the key, version
and second before it states a date that is under 2 s old, and date conditions consult the records. After a minute a record is removed, unless a later version has its
second. If the record cannot be committed, the response has the second before, which no condition accepts.

Rejected:

- Treating an equal date as modified, for all or for native objects: every unchanged one would get 412.
- Always stating another date for a new object: `Last-Modified` would change without a write, and a condition right after a put would fail.
- Waiting for the end of the second: rclone reads each object after its put.
- Recording the predecessor at each write: every native write would have to read, and deletes would need lasting tombstones.

`TestSharedDateIsDetectedAfterTheReadWindowByAnotherGateway` and the case "S3 delete and put" of `TestDateConditionsDetectTwoChangesInOneSecond` show it.
The reproduction script `s3-date-conditions-miss-change` passes in both variants.

Cost: one commit for the first read, listing or copy result of a new object at each gateway, and one read for a date condition that passes.
Backups at first lacked the records: see [that bug](bug-restore-and-hidden-records.md).

## Earlier dates

A native write that a slow clock or a delayed commit stamped in the past matched a date that was too old for a record. Dates are now
recorded for 15 minutes, the skew that S3 signatures allow, and the records stay a minute longer. `TestNativeWriteWithAnEarlierDateCountsAsModified` shows it.

A stamp over 15 minutes in the past was still undetected after the read window, as was an earlier stamp after a record that could not be committed.
So each node now samples the voters' wall clocks every 10 s, and stamps with the time that a majority of them has reached, if its own is earlier. One slow clock then has no effect,
and one fast clock none on other nodes. Rejected: the leader's clock, which may be the slow one; the latest of all clocks, which one wrong year would move for good; and
a record of every date, which gives each object that S3 has ever listed a second key.

Tests: `TestNativeWriteThroughANodeWithASlowClockCountsAsModified` and `TestOneFastClockMovesNoChangeTimeOfAnotherNode`. The first replaces an expected failure that stated the change time, as only a restore does.
If most voters are slow, the cluster has no better clock, and the manual's limit of 15 minutes applies.

## Dropped versions

A version that a restore or a forced recovery dropped could share its second with the surviving one. A backup's manifest (format 4) now has the time
of its snapshot, and the restore records the dates that were current then. For an older or resumed backup, those are its last two seconds. After a forced recovery,
a gateway takes the latest change among up to 100,000 surviving objects instead. Such a date counts as modified.
Making the backup wait for the end of the second and look for overwrites was rejected: it helps neither older backups nor recoveries.

Tests: `TestDateOfAVersionThatARestoreDroppedDoesNotMatch` and `TestOnlyTheLastDateBeforeAForcedRecoveryMayBeOfADroppedVersion`.

Cost: until it is written again, an object from those seconds gets no 304 for its own date, and fails `If-Unmodified-Since` with it. A date condition
that passes takes one more read.

Only versions show which objects survived a forced recovery, so the last date before it matched again after a backup and restore, or after a second recovery.
A model-made review suspected the first. A backup now adds a record of those dates, and a gateway finds the latest change of each history.
See `TestLastDateBeforeEachForcedRecoveryDoesNotMatchEvenAfterARestore`. Backups of earlier releases lack that record.

## A backward step of most voters' clocks

A step of over 15 minutes repeats dates that have no record. So before a gateway omits or removes the record of a date, it now closes the date's period of 5 minutes
with one permanent hidden key. An object with a higher version than that key was written after the period, whatever its change time is, and counts as modified since each of its dates.

- The key closes the period only if its own change time is 15 minutes after the period's start. A gateway that is ahead of the cluster thus closes nothing, and keeps using a record for each object.
- A write between the read and the closing is found by a second read, and gets a record of its own.
- Nothing is closed during a restore, which still writes old dates.
- Versions do not survive a restore, so a backup lists the repeated periods as dropped dates.

Rejected: a floor under the change times, or a single latest closed date. One wrong forward step would move either for good, since a node cannot tell
the correction of a fast clock from a wrong step back. A closed period in a wrong year affects no other date.

Tests: `TestNativeWriteAfterTheSoleVotersClockStepsBackAnHourCountsAsModified` and those in `s3gateway/dateperiods_test.go` failed before.
A process cannot step its own clock, so the check on real processes stated `change_time_ms`.

Cost: at most 288 hidden keys a day, and one commit for the first read of a period. A date condition that passes takes one more read. While commits are unavailable, such reads
wait 1 s, once in 10 s, and their dates are unprotected until the gateway's retry succeeds. An object that is written in a closed period, after a step back of over 10 minutes
or after a corrected forward step of both a gateway and a node, gets no 304 for its own date and fails `If-Unmodified-Since` with it.

### A period that is closed at the start of a restore

A model-made tester found that a running gateway could close a period again between a restore's deletion of the hidden keys and its marker. The restored objects of that period then
counted as modified since their own date. The transaction that puts the marker now deletes the periods, and a gateway reads the marker in the transaction that closes one.
`TestPeriodThatIsClosedAtTheStartOfARestoreAffectsNoRestoredObject` failed before.

A date whose period has no record has [its own entry](bug-W8-unrecorded-date.md).
