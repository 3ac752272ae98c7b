# A replica that copied its ranges again refused retained versions

Found by a model-made tester, also on 0.5.0. A node returned from behind the feed, and a few gets of a version under a retention of 30 days got `snapshot_too_old`, which clients take as final.

**Cause.** The reset of a replica empties its retention table. A get compared its version with the read floor before it checked the ranges, and with no retention known, that refusal stood.

**Fix.** A replica without ranges passes such a refusal to the read of history, which answers `unavailable`, so the router asks another. Checking the ranges before the floor was rejected as the
fix, because a reset could still fall between that check and the look at the table. It costs nothing.

`TestReplicaWithoutRangesDoesNotCallAVersionTooOld` fails without it. The tester's script passed once, with four pauses.
