# L56: a chosen id committed twice after a restore from the log

**Found by** a model-made tester. Once the outcome retention had passed in the restored cluster, a resend committed again and replaced a newer write.

**Cause.** Segments had no outcomes. The restore refused unknown chosen ids instead, but only for the outcome retention, although chosen ids never expire.

**Fix.** Before it writes a segment, the follower exports the decisions of its versions (`ExportOutcomes` with `after`), and the principals that have changed. They are an optional
field of the segment, with a version for each decision, so a restore to any instant imports exactly those through it. An abort has the version of the commit before it, and is
therefore exported again by the segment that starts there. The leader answers from its memory tables, or else from the runs that reach the interval.

If any segment lacks the field, or the backup is of 0.2.0 or earlier, the refusal now lasts until `quire outcome --accept-lost`. `cluster status` names it.

| Rejected | Why |
|---|---|
| Only the lasting refusal | Every restore from a log would leave the operator the choice between no idempotency keys and the bug |
| The id's hash in each commit's bundle | A new stored format in the commit path, and it lacks aborts and commits without a change |

**Not repaired.** The outcomes of a log of 0.5.0 are in no backup. A cluster that 0.5.0 has restored keeps the end of its refusal. W60 covers an abort after the last saved commit.

**Cost.** One call to the leader for each segment, about 28 bytes for each decision, and a listing of the principals in each second with both a decision and a change of a token.
A segment now needs a leader. After a restore without outcomes, chosen ids wait for the operator.

**Tests.** `TestChosenIDCommitsOnceAcrossARestoreFromTheLog`, `TestLogWithoutOutcomesSuspendsChosenIDsUntilTheOperatorAccepts`, `TestListChosenSinceAgreesWithTheFullList`.
The reproduction script `resend-commits-twice-after-log-restore` passed. The command of 0.5.0 restored a new log, with its refusal.
