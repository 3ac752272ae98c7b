# H53: a follower saved nothing while a restored cluster served writes

**Found by** a model-made tester of the fix of L54. A whole restore had ended its fence and stopped at a token that needs `--replaces`. The cluster acknowledged writes, and the
follower only warned. Release 0.5.0 logged those commits.

**Cause.** The log ends at a restore's marker, and no snapshot began while that existed. The marker outlasts the fence until the outcomes are imported.

**Fix.** A follower takes a snapshot once the marker is compared and the fence has ended. That snapshot omits the marker and its receipts, and has the suspension page, since outcomes
are missing. The delete of the marker ends the log too, so another snapshot saves the imported outcomes.

**Rejected.** Relying on the cluster's own suspension page: the import may end between the snapshot's version and its export.

**Cost.** One more snapshot after such a restore. `backup` without `--follow` still refuses the cluster, as in release 0.5.0.

**Tests.** `TestFollowerSavesAClusterWhoseRestoreHasStoppedAtAToken`, which fails without the fix. The reproduction script `follower-stops-while-restored-cluster-serves` passes.
