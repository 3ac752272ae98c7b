# A missing voter directory counted as an intact, empty log

Found by a model-made test of membership. The leader lost its directory `voter`, and the other holder of the last commit started on an old image. The voters elected a leader, and the acknowledged put got 404.

## Cause

Only files inside that directory showed that the node had had a log.

## Fix

The node's identity records that it has created one, and a missing log then counts as damaged with an unknown end. Inferring that from the role in the stored map was rejected:
a node that crashes between its promotion and the creation of its log would count as damaged, and a sole voter could never start.

## Evidence and cost

`TestMissingVoterDirectoryCountsAsDamage`, and the reproduction script `missing-voter-directory-counts-as-intact`. A voter rewrites its identity once. As after a lost disk, a restart of all voters then needs `cluster recover`. A directory of an earlier release is protected from its first start.
