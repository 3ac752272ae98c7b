# CI9: the checker refused a correct `outcome_expired`

**Found by** one failure of `TestOutagesWithDiskLoss`. The load chose a snapshot within a version gap, its commit met an outage, and a lookup of the id got `outcome_expired`, as the manual says.

**Cause.** The checker accepted that reply only from a request with a foreign `snapshot`. A lookup has none: the snapshot is in the generated id.

**Fix.** The checker reads it from there. The saved history then has no violation. The load and the product are unchanged.
