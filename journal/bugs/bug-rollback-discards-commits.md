# An earlier release opened an upgraded directory and dropped commits

Found by a model-made test of the operator's tools. Three nodes were upgraded, killed within seconds, and started with 0.2.0 again.
It answered 404 for an acknowledged object, used its version again, and accepted a revoked token.

Only the first new checkpoint or journal block made 0.2.0 refuse the directory. Until then it applied log entries of a newer format
as malformed entries without effect.

- The first open stores both copies of the identity with format version 2, before any component starts. Every release reads the
  identity first. Raising the version of the Raft metadata would have covered only voters.
- An entry of a later format stops the node.
- The peer path is `/quire/peer/4`, so nodes of 0.3.0 do not connect.
- An identity of a later release, or one that returns EIO, no longer gets the advice to empty the directory. Earlier releases
  still print that advice when they refuse.

`TestOpenMakesEarlierReleasesRefuseTheDirectory` and a seed of `FuzzApply` test this. The reproduction script
`rollback-discards-commits` passes with 0.2.0 and 0.3.0, after a kill and after a clean stop. The cost is that even an upgrade without
a commit cannot be undone, and that the first start writes two small files.

A later model-made test ran commit 7ff486d, which is no release, beside its successors. It dropped their commits of two uploads, and as a peer it swept renewed uploads.
The directory format is now 3 and the peer path `/quire/peer/5`. Raise both with every change of a record or a message, not only at a release.
