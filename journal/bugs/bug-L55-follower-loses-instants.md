# L55: a follower lost instants at SIGTERM, at a restart and after a key rotation

**Found by** model-made testers.

| Trigger | Cause | Fix |
|---|---|---|
| A snapshot overtakes a delayed log, and the follower stops | The snapshot's version counted as saved, and the next run began there | Only the log's position counts. The manifest has that position, so a run after a kill completes the log, or warns |
| A restart beside a month of log | It listed 2.6 million names before it pinned a version | It first pins the oldest readable version, found by a binary search. On S3 it lists from near the snapshot |
| A key rotation | The credentials were read once, and each error was retried | It reads the files again after `unavailable` or a refusal, and exits after 20 s of refusals |

A session also ends once its lock is lost. Its snapshots had been retried without end.

**Cost.** About 40 reads at the start of a session. `quire_backup_lag_seconds` no longer drops when a snapshot overtakes the log.

**Tests.** `TestLogBehindASnapshotIsCompleted`, `TestSlowStartOfAFollowerLosesNoInstant`, `TestRemoteListingSkipsTheEarlierLog`, `TestFollowerConnectsAgainAfterAnOutageAndAFailedClient`.
No test covers the exit after refusals. The reproduction scripts `follower-drops-log-behind-snapshot` and `follower-stalls-after-key-rotation` (also `--token`) pass.
`backup-follow-restart-lists-whole-log` passes through the pin alone, in 357 s: its proxy ignores `start-after`, and the source check now lists the log too.
