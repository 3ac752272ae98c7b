# W33: writes through one node exceeded a quota after an unknown outcome

Found by a model-made tester. A gateway was cut off from the voters, and a put got `outcome_unknown`. A second put took the same room, and both committed when the link returned.

**Cause.** The gateway ended a reservation at any outcome, and took its next measurement of the usage to include the commit. The read round had overtaken the record.

**Fix.** After an unknown outcome, the growth stays reserved until the id has a decision or its snapshot is below the conflict floor. A write that lacks the room looks those ids up.
A resend shares the reservation of its id, since at most one send commits.

The floor never passes the newest version, so an idle cluster would have kept the reservation for good. The waiting write therefore commits one transaction without writes.

**Rejected.** Resolving the id frees the room at once, but aborts a transaction that its caller may still resend. The append deadline is no proof: a commit without put bytes
has none, and an appended entry can commit after it.

**Cost.** Near a limit, a write can get `overloaded` for a conflict window after a lost proposal. No format changes.
The reservations are in memory, so a node that has restarted counts as another node; the manual now says so.

**Tests.** `TestCommitWithAnUnknownOutcomeKeepsItsShareOfAQuota` fails without the fix, and `TestQuotaOfAnUndecidedCommitIsReleased` covers the three ends of a reservation.
The reproduction script `quota-exceeded-through-one-node` failed before, and passed twice after.
