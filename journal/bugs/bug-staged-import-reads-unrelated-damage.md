# One damaged old value kept a replica from supplying any range

**Found by** a model-made tester, by reading the [import in stages](../current-state-first.md), and then shown in simulation. No release has it.

**Symptom.** Two replicas of two shards each had one flipped bit in a pinned old value, of a different shard. Each dropped its damaged range to copy it from the other,
as in 0.6.0. Neither copy ever ended. Both ranges were left with one copy, including their current values, although every value was readable somewhere.

**Cause.** The second stage reads all history segments of its source, also the records of other ranges and of dropped ones. Any damage there failed the transfer, and marked the source
as damaged. The scan for damaged ranges then found none, since no chain leads to a dropped record, and a replica with unlocated damage imports nothing.
The tests of damage missed it, because they run at the base cluster version, which has no stages.

**Fix.** A source that cannot read a segment refuses the stages, and does not count that as damage. The importer then uses the export in key order until it has converged. That export
reads only the chains of the requested range, and reports the damage that matters.

**A wrong first fix** chose the key order whenever a probe showed a damaged source. A source that has dropped its damaged range is no longer damaged, and still has the segment.

**Test.** `TestReplicasWithDamagedHistoriesRepairEachOther`, with the planted defect `repeat_a_refused_import_in_stages`.
