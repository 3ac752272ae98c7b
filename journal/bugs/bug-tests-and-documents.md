# Loosened tests, unchecked expected failures and untrue documents

**Found by** a model-made review of the history up to 0.5.0, which compared each change of a test with the run before it, and the documents with the records of the runs.

## CI

`knownissue.ExpectFailure` skipped whatever its body did, unless a variable was set that CI did not set. It now always fails if the body passes, fails without the stated
message, or ends in another panic, such as its timeout. The 15 expected failures of that time each failed as stated in 20 of 20 runs.

`releasetest` always skipped in CI. `.ci/run` now runs `scripts/check-upgrade.sh`, with 0.5.0 as the fifth release. Its four scenarios first timed out in their setup, which waited for
28 shards: 0.5.0 makes 12 to 16 of that data. They now also write history, and read it after a collection and after a restore. Each of the 20 scenarios passed twice, in 33 to 53 s on a busy machine.

## Loosened tests

| Commit | Change | With the strict form | Now |
|---|---|---|---|
| 63ce16a5, 20d2a326, 9d012627 | Three seeds for six; three nodes for six; no bound on `feed.Fetch` | Passes (10, 10 and 5 runs) | Restored |
| dfb9054b | The suspicion test waited twice as long for an answer | Fails every time. The simulated link delivers in order, so pongs of the step with 1 s delayed the next step's answer | The test was wrong. It checks at the original time, and drains the link afterward |
| dfb9054b | 1,500 ms for 1,000 beside a slow node | Failed 1 of 45 runs with a slow leader | **Open**, see below |
| 7063c388 | The simulator got an atomic truncation of the ballast | A poll could see no ballast between its removal and its recreation, and refuse deletes | Reverted. The poll waits for the resize (`TestBallastCountsAsFreeWhileItIsRecreated`) |
| 9818ee62 | The audit test lost its `DropIndexes`, and ignored every `outcome_unknown` | Fails every time, on one true record: the client cancels an attempt that waits for a leader | The call is back, and the test expects exactly that record |
| feefabf2 | `TestRecoveryPaths` froze the planner | Fails: the default planner moves the partition to the standby, by design | It runs with both planners |

With the default planner, the loss of both copies at first gave `standby` in a quarter of the runs. Two guesses were wrong: a move back to the builder, and a third copy. The failover can load the standby's
files before the simulated kill returns, so the test now deletes them before the kill as well. It then passed 25 runs.

By reading, the macOS build preallocates nothing, and so has no ballast. That was not run or changed.

### A slow leader

A node is marked once four successive round trips are slow, which takes up to 1 s with the report, and the busiest folders queue until then. A window of 550 ms, or three samples, gave at most 831 ms in 192 runs.
But `TestHealthyNodesAreNotMarked` and `TestShortBurstsAndOnePauseAreNotMarked` then failed, so it was rejected. An extra heartbeat would save only 100 to 160 ms, by reasoning.
The ordinary test keeps 1,500 ms. `TestKnownIssueSlowLeaderDelaysTransactionsByOverASecond` has the 1,000 ms, at 300/s and up to ten phases of the heartbeats. It failed in 12 of 12 runs, by the second phase.

### A late suspicion after an earlier fault

Those repeated runs showed another failure, also without any change: beside an isolated storage node a transaction took 1,335 ms in 3 of 99 runs. A trace showed that the node noticed its isolation only after 720 ms.
During its earlier silence it had repeated its pings, and the end of that fault answered the last one. An answer within 300 ms counted as the link's delay, and raised the ping timeout to twice that for 30 s.
The shared delay already ignored repeated pings. Now the peer's own timeout does too (`TestAnswerToARepeatedPingKeepsTheTimeout`), at no known cost. The slowest of 177 runs then took 358 ms.
Two earlier attempts did not help, and were dropped: ending the reads in progress at an isolated home, and pinging the other voters sooner.

## Known issues without a test

New expected failures show a full voter and damaged records in the longest log, conditional S3 puts of one key, a flood of pins, and a restart soon after a voter's death.
The test of pins uses the scheduler's model, like those of the other neighbors.

## The failed audit

The manual said that every audit had passed. One run on three separate machines had the right file count and 344 problems in its checks of folders, and no document said so. It was put down to a second
client on the same folders, and not repeated. A lost or wrong move would also keep the count.

A model-made tester ran the reproduction script `bench-audit-overload` on 0.5.0. Nine overloaded runs with one generator, six of them with pauses or kills, had no problem in 217,440 commits.
A second generator gave the right count with 225 and 901 problems. So the guess fits, and is not proven.

## Documents

The README's speed figures now state their conditions and the failed runs. Bugs that had been moved to its limits are known issues again: the two second histories, the loss beside old images,
the restart beside a dead voter, and the slow repair. Refused searches at saturation are among the missed goals. The guarantees name the exceptions that only other pages had.
