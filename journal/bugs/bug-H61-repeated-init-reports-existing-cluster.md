# A repeated init answered `already_exists`, and an interrupted `quire dev` never served

Found by a model-made tester of [the fix for `CountFromOne`](bug-shards-1-interrupted-init.md). After an interrupted init, the repetition got `already_exists` in 5 of 14 rounds, although the nodes then discarded their identities.
`quire dev` took that for success, and never repeated the init.

**Cause.** A node that had not opened its storage counted as one that had seen a commit. So did a node during the start that discards its files.

**Fix.** Such a node answers `unavailable`, which clients retry. `quire dev` records the initialization only after the cluster has accepted a record. It costs nothing.
A `quire dev` directory that an earlier build has already marked must still be deleted. It holds no data.

**Tests.** `TestRepeatedInitWaitsUntilANodeHasOpenedItsStorage` fails without the fix. The order in `quire dev` has no test of its own.
The reproduction scripts `repeated-init-reports-existing-cluster` and `interrupted-dev-never-starts` passed once each.
