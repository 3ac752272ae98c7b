# SEC11: repeated purges erased nothing

**Found by** a model-made tester. While a prefix was purged every 4 minutes or more often, the bodies from before the first purge stayed in the files. Repeated changes of
a duration stopped expiry in the same way.

**Cause.** A sweep may apply only what preceded its start, because a revert may have read a row just before. A rule had only its last change, so each change withdrew the
earlier ones from the running sweep.

**Fix.** A sweep uses each rule as it was at its start. A purge keeps its earlier commits until a sweep has passed them, and a retention is rewound through its former
durations. Those are now also merged while changes continue, so the list is bounded.

**Rejected.** A copy of the horizon in `BeginSweep`: the collector still filters by the previous sweep's time, and a replica can be ahead of its watermarks.

**Cost.** 16 bytes of memory for each purge within two sweeps. A restart forgets them, which delays one sweep.

**Tests.** `TestRepeatedChangesDoNotDelayTheErasureOfBodies`. The reproduction script `repeated-purge-erases-nothing`, as a copy that confirms its purges, passes after
262 s.
