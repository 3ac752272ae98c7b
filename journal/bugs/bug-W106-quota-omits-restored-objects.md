# W106: a node exceeded a quota after the restore of a prefix

**Found by** a model-made tester. A restore filled a prefix to its limit, and a later put of under 1% of the limit was acknowledged through the same node.

**Cause.** A node admits its share against its last measurement of the usage. A restore is exempt, so it changed the usage without ending that measurement.

**Fix.** A measurement serves only if no restore has ended after it, and none that overlaps the quota is running.

**Cost.** One more measurement for each quota and node after any restore. During one, the other writes under an overlapping quota each wait for a measurement.

**Test.** `TestQuotaCountsTheObjectsOfAPrefixRestoreAtOnce`. The tester's script passes.
