# A rebuild changed the hits after a lost body was stored again

A model-made test of the indexes lost the equal bodies of two keys with `cluster remove --force`, and stored one of them again. The other key stayed
`damaged`, but was a hit at the same version after `quire index rebuild`.

## First fix

The lost document got a random content id, so the put created a second document. A rebuild binds both keys to one.

The lost document's id is now derived from its content's. A round that binds the content finds it, and binds all of its keys to the new document.
If that body is lost too, as after a copy, the new document becomes `damaged` in turn. Such a round scans the partition's keys in memory, and its
generation covers only its last version.

That left two dependencies. Indexed text stayed until a rebuild, after the last intact body was lost or deleted. And an intact duplicate supplied
the text only within its partition.

## Second fix

Both came from the index sharing text by SHA-256, while a loss affects chunks.

- The content id includes each chunk that predates a forced removal of its group's write quorum. The cluster map tells that, so no holder is asked.
  The keys of one document are then all lost or all intact.
- The map change that accepts the loss also drops all indexes, as a forced recovery does.

An answer from before the removal still differs from one after it at the same version, as a read of the body does. No rebuild can recover lost text.
Starting a rebuild in place of the drop was rejected: the old indexes and their standby copies would give the earlier hits until each is replaced.

**Cost.** After such a removal, path and text searches wait or are refused until the rebuild ends. A partition that overlaps a lost key range cannot
be rebuilt. Older bodies of the affected groups are tokenized once for each upload; copies and moves still share their text. Builders decode the chunk
list of every candidate body, which was not timed. Other forced removals drop nothing (`TestForcedRemovalWithoutALossKeepsTheIndexes`).

**Tests.** `TestRebuildKeepsTheHitsOfALostBody`, `TestHitsOfALostBodyAreIndependentOfPartitionBoundaries` and `TestBodiesThatAForcedRemovalLostCountAsDamaged` fail without the fix.
The last had expected a duplicate to supply the text of a lost key, which was the second dependency.
