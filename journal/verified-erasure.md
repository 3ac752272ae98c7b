# An erasure that ends when it is verified (KS4)

**Problem**, from reading. Each node rewrote its files repeatedly for 48 hours after a purge, and stored nothing. A longer snapshot or a full disk outlasted that window,
a node that returned after 7 days never began, and nobody could tell when the bytes were gone.

**Design.** A node stores the commit time through which it has erased all purges, and keeps working while that is below the last purge.

1. The leader polls the members until each has *released* the purge: its floors, its rows and its journal are past it, so it can no longer mark or send those bytes.
2. A collection that begins after that must sweep every holder, with the purged chunks' leases ended and no blob group moving. That is the *barrier*.
3. Each node then waits until its old versions are reclaimed, rewrites its files, and checks that every old file is durably gone: store, rows, journal, backfills, bundles, packs, Raft log and indexes.

Until the barrier a node repeats provisional rewrites with a growing pause, so one absent node delays only its own disk.

| Option | Verdict |
|---|---|
| Store the last purge, and keep the timer | Rejected. The end of a timer proves nothing, and `purge --wait` needs a proof |
| Each node verifies alone | Rejected. It cannot know that the sweep has happened, and a repair can bring the bytes back from a slower node |
| Keep the barrier in the log | Rejected. A node that restarts on an old image has unswept chunks again. A barrier is therefore tied to the processes that answered, and a restart costs one more collection |
| List each pending purge with its prefix | Not built. The table forgets a prefix once its rows are swept, and the audit log has it. The status gives the interval of times and the cause |

A new node adopts the cluster's time, or each join would make an old purge pending. Each node also remembers that time, so a new leader does not report the dead one as pending.

**Page bounds.** A bound is the start of the key that followed it at the split. Merging and splitting again would need both pages without history, which a busy neighbor never is.
A bound instead moves within the gap between the two pages' live keys, if neither chain has a needed value of a key that changes its page. Empty pages join their predecessor.

**Failures on the way.** The first test with a returning node found the purged names after the confirmation. The removal of a stale index directory was not synced,
and the test reads what a crash would leave. The checks now sync the directories. One of ten repetitions then found a name in a voter's tail marker, whose later sectors
keep the entries of a larger predecessor. Both marker files are now replaced with the log's segments.

**What remains.** The bounds of stripes and index partitions are in the cluster map, and may be the start of a purged name. A page bound stays if a key in its gap was
removed within the read window. Damaged packs that may hide chunks are not rewritten.

**Measured** once, on three idle processes with default settings and 2,000 purged files: `purge --wait` returned after 13 minutes. 17 files had the names or words before, and none afterward.

**Tests.** `TestWaitForErasureOutlastsASnapshotAndARestart` and `TestNodeErasesAPurgeAfterALongAbsence` search all files at the moment of the confirmation. `TestBarrier...` and `TestRecomputedBounds...` cover the rules.
