# Three rare failures under the race detector

A full CI run on c3741781 failed three tests in its last step. Each had passed in every earlier step and run. None was a data race.

| Test | Failures without the detector | Cause | Fix | Afterward |
|---|---|---|---|---|
| `TestRollingRestartDelaysNoRequest` | 11 of 240 | A replica whose last frame was idle waited 1.2 s for the next one, although heartbeats reported newer versions. A search with a minimum version waited for its index | Such a heartbeat ends the idle timeout | 0 of 240 |
| `TestOneDiskFull` | 5 of 64 | A restarted voter can now win the next election, also with a full disk. Its log still took writes, so it kept leading | A leader with a full disk hands over to a voter with space | 0 of 80 |
| `TestEachSavedStateRestoresBesideErasuresRestoresAndRecoveries` | Not reproduced | A backup was taken during a restore that left the same objects, so the model took its state for known. The restore rightly refused the partial prefix | The model treats versions within a restore as unknown, as it did if the objects differed | |

The first cause was inferred from a dump of the goroutines and from the timing, and confirmed only by the fix. The first two tests are unchanged.
The change of the third has had no independent review, and no tester has tried the two fixes.

`TestLaggingRelayIsReplaced` now expects 250 ms instead of 1 s, and so covers the first fix.

**A fourth** appeared in the next run: `TestWritersFromOtherGatewaysAbortNoTransaction` failed 37 of 320 times before those fixes, and 24 of 320 after them. In each of 13 traced failures, the first concurrent holder
took over three times the mean hold of the sequential warm-up, presumably for dials, and was passed as designed. The test now runs its workload once before the round that it checks, and passed 320 of 320 times.
That is a longer warm-up with the same assertion, and it has had no independent review.

**A fifth:** the planted defect `overwrite_before_verifying_bodies` escaped in 4 of 12 runs, since its test saw it only if a commit preceded the damaged body.
The test now also requires that the restore is not unfinished, which is stricter. It caught the defect 20 of 20 times, and passed 10 of 10 without it.
