# Three effects of a forced removal on searches

Found by a model-made test of [the drop of the indexes at a loss of bodies](bug-index-4-lost-duplicate-differs-after-rebuild.md).

## Later pages repeated hits

A text search was paged across `cluster remove --force`. Seven of 40 keys came twice, and seven never. The names of the lost bodies still matched, so the total was equal while the scores had changed.
A later page now also compares the number of `damaged` objects, which the token and each response already had (`TestLaterPageIsRefusedAfterALossOfBodies`).

## A loss beside an old image was not recorded

A node with a pending handoff had the only copies of some chunks. Its forced removal left a write quorum, so no loss was marked, and a rebuilt text index retried those bodies indefinitely.
The removal now marks each group in which the node may have the only copy, also as a member beside unverified ones (`TestForcedRemovalOfAPossibleOnlyCopyAcceptsItsLoss`).
A chunk still counts as lost only once every holder has denied it. Such a removal now drops the indexes, and earlier uploads may get `upload_expired`.

## A lost shard

If the removals also lost a shard, the dropped partitions that overlapped it could not be rebuilt, so their intact keys could not be searched. With stripes, that would be many partitions.
Omitting the drop was rejected on paper: lost bodies would again be hits until a rebuild. So was cutting the partitions at each lost stripe, which multiplies them.

Builders now omit the stripes whose replicas have all been removed, and each generation and manifest names them. A search that overlaps one is refused (`TestLostShardRefusesOnlyTheSearchesThatOverlapIt`).
