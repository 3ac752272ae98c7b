# L95: a restore dropped the history that an outage had extended

**Found by** model-made testers, as a lead: three restores reported a lower `history_bytes` than their sources. With a retention of 10 minutes and an outage of an hour, the source kept a replaced object, and
the restored cluster refused its version at once. Release 0.5.0 does the same.

**Cause.** Outages are time jumps in the source's watermarks, and no backup had them. The restore expired the rows by the plain duration, and the new cluster would have done so too.

**Fix.** The jumps travel with the history.

| Step | Change |
|---|---|
| Export | Each page has the jumps, and the snapshot saves them with its horizons |
| Log | After 30 s without a commit, the follower exports one page and saves that interval's jumps in the segment. If the export fails or lags, the whole interval counts as an outage, so the log never waits for over 2 s |
| Restore | Rows expire by those jumps, and the import stores them. Replicas subtract them after the cluster's own, and export both for the next generation |
| A snapshot of 0.5.0 | It has horizons that are older than their durations. The largest difference becomes one jump |

**Rejected.** Counting every idle interval of a log as an outage, which needs no new field: a quiet cluster's expired history would return with each restore. One merged list on the replicas: merging of old
jumps ([L47](bug-L47-ninth-outage.md)) could then lower a horizon.

**Limits.** A log of 0.5.0 has no outages, and a snapshot of that release hides as much of one as a young retention had left of its duration. An outage after the last saved commit counts as the age of the backup.
No exact fix of the first two is possible: outages of different lengths give the same files, and so do an idle hour and an outage in a log. Assuming the longest one would bring expired history back, as rejected above. This release cannot change the restore of 0.5.0's command.
Before `finalize-upgrade` the import would drop the jumps, since all replicas must derive equal horizons, so the restore is refused before its first change (`TestRestoreOfOutagesAwaitsTheFinalization`).
A node's map lags the return of that command by a heartbeat, so a restore polls the cluster version for 2 s before it refuses. Waiting in the node was rejected: the S3 gateway makes the same call.
Another node's map may lag still longer, and its import dropped the jumps silently. A model-made review found that by reading. Such a node now refuses a page with jumps with `unavailable`, which the client retries
(`TestImportOfOutagesWaitsForANodeWithTheFinalizedMap`). The test sends the page before the finalization; no whole restore was seen to meet a lagging node.
A cluster that restores its own backup counts its outages twice, which keeps history longer.

**Cost.** New optional fields in history pages, segments and the stored table, and one export of a page after each idle interval of a follower.

**Tests.** `TestRestoreKeepsTheHistoryThatAnOutageExtended` covers a snapshot, a log and a second generation. `TestIdlePeriodInALogExtendsNoHistory`, `TestHorizonSkipsOwnAndImportedJumps`,
`TestEstimatedJumpKeepsTheHorizonsOfAnExportWithoutJumps`. `TestKnownIssueExportOfRelease050HidesAPartOfAnOutage` shows the first limit.

On real processes, with a retention of 90 s and an outage of 100 s, the restores of a snapshot and of a log lost the version before the fix, and kept it after. That of a snapshot by the command of 0.5.0 kept it
if the retention was 92 s old at the outage, and still lost it at 5 s. One run each.
