# H71: a contended `Transact` failed on nodes of 0.5.0

Found by a model-made tester of [W41](bug-W41-ignored-fields.md), whose fix caused it. It was never released. Eight goroutines incremented one key on a healthy cluster of 0.5.0, and 11 calls failed with `unavailable`.

**Cause.** The client refuses every field that 0.5.0 lacks unless it is exempt. Another fix added `held_lease`, which only a repeated attempt sets, and no test sent it to such a node.

**Fix.** The field is exempt, since it only widens the next lease. `TestEveryNewRequestFieldHasACompatibilityDecision` walks all public requests, and fails for a new field or enum value until it is listed as exempt or refused.
Sending unlisted fields by default was rejected: that is W41.

**The other 12 fields.** Each keeps its decision. On three real nodes of 0.5.0, the new CLI's object, search, import, export, backup, quota, retention and purge commands succeeded, and so did a new `quire-s3` with a bucket's token, versioned or not.
Restores were refused, as intended, but one of the whole store only at its fence: it had begun the history and written its marker, and exited with 1 as unfinished. It now probes for an upgraded node before its first change, and exits with 4.
Ignoring the fence's `snapshot` would allow the restore, but would let a delayed run fence a restore that another has finished.

**Cost.** Two more reads for a restore. A restore into a cluster with only nodes of 0.5.0 needs the CLI of that release.

**Tests.** The test above and `TestRestoreIntoThePreviousReleaseIsRefusedBeforeItsFirstChange` failed before the fixes. The tester's script had no failed call on 0.5.0, in a mixed cluster, and without that cluster's upgraded node.
