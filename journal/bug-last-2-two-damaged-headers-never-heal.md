# Damaged record headers on two nodes leave the cluster unhealthy

**Open**, and a regression against 0.3.0. A model-made test killed three nodes, and zeroed the record header of a different body on each of two. All 40 bodies
were readable after the restart, but the status was still unhealthy after 45 s, with no tolerated failure (2 of 2 runs). It became healthy with 0.3.0, and
without the damage.

The damage hides item ids on as many holders as the write quorum, so `isProof` cannot rule out that both hide the same item. That is a cost of
[the fix for read errors](bug-L11-read-errors-delete-data.md). No fix was attempted.

`TestKnownIssueDamagedRecordHeadersOnTwoMembersStayReported` shows it.
