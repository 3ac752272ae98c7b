# L67: the loss of a log's last segments went unreported

**Found by** reading, during the fix of W36. Only a later segment or snapshot showed a hole, so `--verify` and `restore` took the shorter log for the latest state.

**Fix.** The follower writes the end of its latest segment to `manifest-log-end`: when it becomes idle, every 10 s, and when it stops. A log that ends before that version, without a later snapshot, is damaged,
and the error names the last version that `--at` can select. A follower ignores the file, so that it saves the lost commits again while the cluster has them.
The name makes the documented copy of `manifest*` take the file before the log. Each snapshot stores the value too, since a tester found that a later snapshot hid the loss from `--at TIME`. A stale or missing file only omits the check.

**Rejected.** A write after each segment, which doubles the requests. No order of writes can show the loss of both files, or of a segment after which the follower was killed at once; the result is then an earlier state that the cluster served, with its version and time.

**Test.** `TestLossOfTheLastSegmentsIsDamage`.
