# A stalled disk blocked the copies that replace it

**Found by** a model-made tester, with the reproduction script of [H18](bug-H18-stalled-replica-fills-other-disks.md). No release has it.

**Symptom.** Five nodes with disks of 256 MiB, of which one stalls its writes. Puts got `no_space` after 40 to 50 s in three of three runs. Beside one of them, 0.6.0 stayed at 123 MiB.
A trace of the planner showed that the moves off the stalled node started in time, and then stood still for 28 s. So that node kept holding the feed floor.

**Cause.** A replica with a stalled disk still applies commits, and is a source like any other. The second stage of an [import](../current-state-first.md) took the store's `ioLock` for each segment,
which the stalled write held. The importer waited for three timeouts of 20 s, and with it every other range of its batch. A write that waits for space holds the same lock.
The export in key order takes no such lock. My first guess, the new pacing of repairs, was wrong: it needs five affected nodes.

**Fix.** The export reads a segment without the lock, as reads do. Every stored block has a checksum, so a race with a move fails the read. The export then repeats the segment at its new location.
Refusing stalled sources was rejected: the only copy may be on such a disk, and a stall may begin during the call. With the fix the script stayed at 118 MiB.

**Tests.** `TestExportOfOldValuesDoesNotWaitForAStalledWrite` fails without the fix. `TestExportOfOldValuesSurvivesTheReclamationOfItsSegment` has the planted defect `skip_a_segment_that_moves_during_a_transfer`.
