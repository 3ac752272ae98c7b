# Damaged record headers on two nodes left the cluster unhealthy

A model-made test killed three nodes, and zeroed the record header of a different body on each of two. All 40 bodies were readable after the
restart, but the status was still unhealthy after 45 s, with no tolerated failure (2 of 2 runs). It became healthy with 0.3.0.

**Cause.** The damage hides item ids on as many holders as the write quorum, so [counting](bug-L11-read-errors-delete-data.md) cannot rule
out that both hide the same item.

**Fix.** Two proofs that do not count holders.

| Proof | Condition | Takes |
|---|---|---|
| Matching | For each range that the replay skipped, the node has stored an intact record of exactly that length, with the same item header or the same record checksum. For an item that the node lacked and has copied, the same second half suffices, unless the file returns EIO | One comparison |
| Sweep | A collection whose lease floor is above every epoch in the file lists no live chunk that the node lacks, in any of its groups. The node schedules that collection | One upload lease |

Matching fails if one damaged range covers several records. The sweep also ends the report of a chunk that is really lost, once
its object is deleted. Releasing every file whose damage is permanent was rejected, because a lost chunk would then have a healthy status.
The first version did not match by content, since two objects may have the same body, and the script, which zeroes both headers, still failed. A
false match needs a missed write with that body, and the same header destroyed on every holder; it would hide the loss, not cause it.

**Tests.** `TestDifferentDamagedRecordHeadersOnTwoMembersAreRepaired`, `TestSweepReleasesPacksWithUnidentifiableRecords` and
`TestChunkWithOnlyDamagedHeadersIsReportedWhileItIsLive`. The reproduction script `last-2-two-damaged-headers-never-heal` passes.

**Cost.** One more collection after a start that finds such damage. No stored format changes.
