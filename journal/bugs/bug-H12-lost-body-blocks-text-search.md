# A body that a forced removal lost blocked text searches for good

**Found by** a model-made reading of the code, and shown by a Go test and on real processes.

After `cluster remove --force` the status was healthy, but an index that had not yet read a lost body retried it for ever. Every text search whose scope had its key was refused, and nothing named the key.

**Cause.** The builder could not tell an accepted loss from an outage. It also retried only the first key of a document, so an intact copy of the same content under a later key did not help, and was blocked too.

**Fix.** A chunk is lost if it predates a forced removal from its group, and every remaining holder answers that it has no copy. A document whose keys all have such a chunk is indexed as `damaged`, which each answer counts.
Its content id is forgotten, so that a new upload is read again. Other failed documents are retried through each of their keys in turn.
Giving up after a time was rejected, since an outage would then change answers. A problem in the cluster status alone would have left the searches refused.

**Cost.** The hits of the body [end with the loss](bug-index-4-lost-duplicate-differs-after-rebuild.md), also at earlier versions. A later page whose total differs from that of its first page therefore gets `snapshot_too_old`.

**Tests.** `TestBodiesThatAForcedRemovalLostCountAsDamaged` and `TestUnreadableBodyIsIndexedThroughAnotherKey` failed before. The reproduction script `lost-body-blocks-text-search` passes.
