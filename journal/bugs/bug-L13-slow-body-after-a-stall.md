# A slow body hid a stall, and paced uploads were refused

A model-made test of [the guard against late writes](bug-L13-stalls-and-false-refusals.md) found three defects.

| How it showed | Cause | Fix | Test |
|---|---|---|---|
| An abandoned put replaced a newer one when a proxy forwarded the rest of its body slowly | 3 s of short waits ended a stall, on the wrong assumption that buffered bytes arrive at once | A stall never ends | `TestSlowPutAfterAStallIsRefusedOnlyForANewerWrite` |
| A put with gaps above 1 s got 503 once it outlasted the journal's retention | The change journal was checked only at the commit | It is also checked every 5 s while a stalled body arrives | The same, and `TestPacedBodyOutlastsTheJournalRetention` |
| A stalled S3 put got 503 for a write 5 s before it | The gateway's known version advanced only at its own writes | It also reads the version every second | `TestIdleGatewayRefreshesItsKnownVersion` |

`TestOnlyTheJournalAdvancesTheKnownVersionAfterAStall` replaces a test that asserted the wrong assumption.
The S3 gateway checks in the background, because a watch waits 2 s. A longer recovery time was rejected: a slower link would exceed it too.

The reproduction scripts `slow-link-clears-stall-of-abandoned-put`, `long-paced-put-always-gets-503` (with a retention of 20 s) and
`older-write-refuses-paused-put` pass, in one run each.

## Recursive deletes

A stalled put of a new key committed after a recursive delete of its prefix, since that writes only the keys that exist.
A recursive delete or move now also deletes two hidden keys that never exist (`keyspace/tombstone.go`). One names the prefix, and the check of
the journal reads it. The other names its folder, with [the first character of a partial name](bug-H8-tombstone-livelock.md), and a write that depends on its key as a range of one key also depends on those of all folders above it.
So a commit that is delayed after its check aborts too, as does one of `put`, `import`, `cp`, `mv` or `txn`.

Rejected: deleting the prefix itself as a key, which watches would show; write ranges in the certifier, which change its history and the record;
and giving every read of an absent key these dependencies, which would enlarge each folder transaction's record.

A token whose prefix ends inside a name writes no tombstone for the folder around it, since that would abort other tenants' writes. Its delete of
a partial name [refuses a stalled HTTP put](bug-L13-stalled-body-and-partial-name.md), and since [a later fix](bug-L13-commits-without-an-id.md#partial-names) also a commit that is already in flight.

Tests: `TestStalledPutOfANewKeyUndoesNoRecursiveDelete`, `TestOnlyARemovalOfItsOwnPrefixRefusesALateWrite` and
`TestStalledPutIsRefusedOnlyForAWriteAfterItsArrival`.

## A write just before the arrival

A stalled put got 503 for an earlier write through another gateway, which its own did not know yet. A node now reads the version
before the body. The S3 gateway reads it within 50 ms of a header's arrival, once for all requests.
Tests: `TestStalledPutReplacesAnEarlierWriteThroughAnotherGateway`, and the last one above.

## Cost

An upload that has stalled once gets 503 if its key is written at any later time before its commit. It reads the journal every 5 s,
which may be too rare for a retention below 20 s. An idle S3 gateway makes one read a second.
An HTTP put takes one more read round, and a guarded write has one more read key for each folder above it.
A stalled write also needs the journal of the last shard, which holds the tombstones.
