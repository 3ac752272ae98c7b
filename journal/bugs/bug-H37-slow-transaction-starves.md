# H37: a slow transaction never committed

A model-made tester found two ways. In both, every attempt of `Transact` aborted until its deadline, although it held a range lease.

**The lease missed the next attempt's reads.** It covered exactly what the lost attempt had read. A listing depends on the first key of each subfolder, and a writer kept
replacing that key; a function that follows a pointer behaves alike. The client now returns its lease with the commit (`held_lease`). After 15 conflicts outside such leases,
the gateway adds the deepest folder that contains both the conflict and a leased range, and keeps all earlier ranges from then on. It stays within the token's prefix.
If only the root is such a folder, 14 widenings take the conflict's top-level folder first, since a lease on the root delays every tenant.

**The first version caused a regression.** It widened at the first such conflict. A model-made tester ran 64 workers that each select 2 of 200 keys of a folder and work for 1 s.
Their wide leases ran one at a time: about 800 commits a minute instead of 1,450, and about 25 failures at a deadline of 30 s. With the threshold, `review2-3-widened-leases-starve-transactions`
had 1,399 and 1,403 commits and no failure (`TestLeaseStaysExactAfterAFewConflictsOutsideIt`). The price is that a starving transaction needs 17 attempts, not 3.
A workload in which most transactions lose that often could still serialize; that was not tried.

The tests' limits of 17 and 31 attempts are exact: all five cases fail with 16 and 30. Release 0.5.0 has neither the widening nor those tests. The limits of 3 and 6 belong to the first version,
and need a widening at the first conflict outside a lease. Until then a transaction that follows a pointer sends the same requests as one that selects random keys, and a witness is an ordinary read key.

Rejected: leasing each child prefix of a listing at once, which would block writers that cannot conflict and does not help a pointer; and widening in the client,
which knows neither the token's prefix nor the hidden dependencies.

**Waiting writers overflowed the table, and then passed the lease.** A blocked record without room in the queue now waits at its gateway, and is proposed again up to twice
a second. After about 1.5 s it gets the answer of a pending wait, so the Go client resends it and other callers get `overloaded`. Records and transactions of one principal
are separate flows of the table, so blocked writers leave room for the next transaction's lease.

**Cost.** A widened lease blocks more writers. Writers beyond the queue's 3,276 entries lose their order of arrival. The request field is new: a node of 0.5.0 ignores it,
and its gateway still lets an overflowing record pass. No stored format changes.

**Tests.** `TestSlowListingCommitsWhileTheWitnessOfASubfolderChanges`, `TestSlowTransactionCommitsWhileItsReadsFollowAPointer`,
`TestSlowTransactionCommitsBesideMoreWritersThanTheLeaseTableHolds` and `TestBlockedRecordsLeaveRoomForTheLeaseOfATransaction` fail without the fixes.
`TestWritersBeyondTheMemoryOfTheHomeDoNotWaitForATurn` demanded the second bug. Its replacement demands that those writers are refused early, and commit after the turn.
The reproduction script `slow-listing-starves-beside-subfolder` commits at the 17th attempt, and `waiting-writers-pass-the-lease` at the second.
The first script's pointer scenario committed too, in a run before the threshold.

At four times the second script's rate, with 20,000 waiting puts on an overloaded machine, two of four runs committed at the second attempt. One needed a third, because the leader was marked as slow
and handed over, which loses a lease until its next renewal. One committed none of 4 attempts in 45 s. Its logs were not kept, so that cause is only a guess for it.
