# A slow body hid a stall, and paced uploads were refused

A model-made test of [the guard against late writes](bug-L13-stalls-and-false-refusals.md) found three defects.

| How it showed | Cause | Fix | Test |
|---|---|---|---|
| An abandoned put replaced a newer one when a proxy forwarded the rest of its body slowly | 3 s of short waits ended a stall, on the wrong assumption that buffered bytes arrive at once | A stall never ends | `TestSlowPutAfterAStallIsRefusedOnlyForANewerWrite` |
| A put with gaps above 1 s got 503 once it outlasted the journal's retention | The change journal was checked only at the commit | It is also checked every 5 s while a stalled body arrives | The same, and `TestPacedBodyOutlastsTheJournalRetention` |
| A stalled S3 put got 503 for a write 5 s before it | The gateway's known version advanced only at its own writes | It also reads the version every second | `TestIdleGatewayRefreshesItsKnownVersion` |

`TestOnlyTheJournalAdvancesTheKnownVersionAfterAStall` replaces `TestOnlyACallerThatStillSendsEndsAStall`, which asserted the wrong assumption.
The S3 gateway checks in the background, because a watch waits 2 s. A longer recovery time was rejected: a slower link would exceed it too.

The reproduction scripts `slow-link-clears-stall-of-abandoned-put`, `long-paced-put-always-gets-503` (with a retention of 20 s) and
`older-write-refuses-paused-put` pass, in one run each.

## What stays open

- A stalled put of a new key commits after a recursive delete of its prefix, since the journal has no change for an absent key.
  See `TestKnownIssueStalledPutOfANewKeyAfterARecursiveDelete`. A delete of the key itself refuses the put.
- A stalled write may get 503 for a write through another gateway about a second or less before its arrival, which its own gateway did not know yet.
  See `TestKnownIssueStalledPutImmediatelyAfterAWriteThroughAnotherGateway`. Send it again.

## Cost

An upload that has stalled once gets 503 if its key is written at any later time before its commit. It reads the journal every 5 s,
which may be too rare for a retention below 20 s. An idle S3 gateway makes one read a second.
