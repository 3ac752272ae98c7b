# The guard against late writes missed stalls, and refused valid writes

A model-made test of the connectors found five defects in the fixes of [late writes](bug-L13-late-write.md),
[completions](bug-W7-resent-completion.md) and [ETags](bug-W9-if-match-old-type.md). The last two rows come from reading the code.

| How it showed | Cause | Fix | Test |
|---|---|---|---|
| Behind a proxy, an abandoned put or completion replaced a newer put | No time inside a read of the body counted as a stall, also if the source was the cluster | `latewrite.Reader` counts every read. A stall freezes the known version, and ends only after 3 s of short waits for the caller | `TestPutWithADelayedBodyUndoesNoNewerWrite` (HTTP and S3), and the predecessor of `TestOnlyTheJournalAdvancesTheKnownVersionAfterAStall` |
| On a slow link, a put of a new key got 503 | Its known version had left the conflict window | The change journal then shows whether its keys were written | `TestStalledPutOutlastsTheConflictWindow`, `TestStalledWriteOutlastsTheConflictWindow` |
| Concurrent puts of one key got 503 | A queued write gave way to those ahead of it, and nodes took no turns | It may replace what reached its gateway first. S3 has the same queue. An HTTP write takes a turn after a conflict | `TestQueueOfOneKeyIsNoStall`, `TestNoNodeLosesEveryConflictOnOneKey`, `TestQueuedWriteReplacesOnlyEarlierArrivals` |
| An empty bucket with 100,000 receipts could not be deleted | One transaction deleted them all | If that is too large, they are deleted in batches first | `TestBucketWithMoreReceiptsThanATransactionHoldsIsDeleted` |
| The upgrade changed the ETag of some mails and RTF files | A type counted as stated once the detector had changed | The standard library's result counts as detected too, and so does plain text for a mail or RTF | `TestETagIgnoresATypeThatAnEarlierReleaseDetected` |
| An S3 read waited for the commit of a date record | It had no timeout of its own | After 2 s the response has the second before | `TestDateRecordHasATimeout` |
| HEAD failed while a chunk was unavailable | The ETag needs the start of the body | After 2 s, a HEAD or a range without an ETag condition omits the ETag | `TestHeadOmitsTheETagOfAnUnavailableBody` |

One guess was wrong: counting the reads did not fix the S3 put. The HTTP server waits for the start of a body before it calls the
handler, so the guard now starts when the header arrives.

The reproduction scripts `stall-in-body-read-is-not-counted`, `slow-link-put-gets-false-503`, `receipts-block-bucket-deletion` and
`upgrade-changes-etag` pass. `hot-key-puts-get-503` passes in seven of its eight loads. With 192 HTTP writers on three nodes,
155 of 1,507 puts still got 503 (422 of 1,666 before).

## Write groups

A write that had waited for over a second still got 503 if another gateway then wrote its key. That write may be the same caller's, so the fix
removes the wait. The holder of a key's lock invites the unconditional writes behind it. Each checks its connection, and sends its own transaction at the
holder's snapshot. The node makes them consecutive records of one entry. The certifier commits each if its predecessor has committed, and otherwise aborts it,
so the result equals that of the serial queue.

Tests: `TestBurstOfPutsOfOneKeyThroughSeveralNodesCommits`, `TestBurstOfPutsOfOneKeyThroughSeveralGatewaysCommits`, `TestEachGroupedWriteIsATransactionOfItsOwn` and
`TestChainedRecordCommitsOnlyAfterItsPredecessor`. `hot-key-puts-get-503` passes: 192 writers made 16,292 HTTP and 13,087 S3 puts in 6 s each, and none was refused (one run).
The cost is a new mark in records, and a wait of 150 ms for a member that has left.

## What stays open

**Only writes of one class form a group**: unconditional puts, puts with `If-Match: *`, S3 deletes, or S3 copies of one source. In each, no member changes the effect of the next.
The last three were added later, with `TestBurstOfConditionalPutsThroughSeveralNodesCommits` and the S3 gateway's tests of bursts.
A chained record cannot validate reads of its own, so hundreds of other writes through several gateways can still get 503:
see `TestKnownIssueBurstOfCopiesOfDifferentSourcesThroughSeveralGateways`. Rejected, also for puts:

- One transaction for a whole queue. Watches would miss acknowledged puts.
- Exempting the queue, or doing so while a fresh unconditional write is behind. The latter passed the script in one of two runs, but
  an abandoned write could replace a newer one until that successor commits.
- Success without effect. An HTTP response names a version, and the stored data does not say whether the newer write had a condition.

**A request that is delayed as a whole before the gateway, with a hidden disconnect, commits.** No gateway can prevent that. Take one
run in which the caller sent the request, timed out and wrote again, and another in which it wrote first and sent the request afterwards.
The gateway gets the same bytes at the same times, and must commit in the second. HTTP requests have no date, and that of S3 may be 15 minutes off.

**Blind native writes can commit late.** A gateway cannot tell those two runs apart either, but their callers can: resolving the id
aborts a transaction that has not committed. The Go client does that by itself before it next writes one of the keys
(`TestPutWithAnUnknownOutcomeIsResolvedBeforeANewerWriteOfItsKey`). Making each `Put` depend on its key was rejected, since concurrent puts would
abort each other. A `quire txn` without an id, a snapshot or reads depends on the first 1,000 keys that it writes.
Such a JSON commit was at first guarded like an HTTP write, by its first 16 keys (`TestStalledWriteUndoesNoNewerWrite`), unless it had a recursive write. A model-made test broke that guard in three ways, each now in `blindcommit_test.go`: it omitted the source of a move;
it reported `not_found` from the stale known version; and commits that shared one key waited for seconds for a turn, which did not count as a stall, and then
replaced newer writes. Counting it would refuse most of such a burst. So a commit of several keys that lost a conflict within its first second ran again without
dependencies, and no queue formed. [A later fix](bug-L13-commits-without-an-id.md) guards that attempt, and every key.
A Go program that exits without resolving a blind write can still have it commit late.

[A third test](bug-L13-slow-body-after-a-stall.md) showed that a stall must never end, and removed the limit of the retention below.

An ETag condition on an object with a detected type still gets 503 while its first chunk is unavailable, since either answer could be
wrong. A change by release 0.2.0 between two types that are both detected for one body, such as plain text and mail, keeps the ETag.

## Cost

A put whose caller pauses for over a second near the end of its body gets 503 if its key is written meanwhile. A stalled S3 write
whose known version is too old takes about 2 s more, and one that has outlasted the journal's retention gets 503.
