# L101: a late DELETE removed the manifest that a restore held

**Found by** a model-made tester, by reading. On real processes, a proxy answered a prune's first DELETE of `manifest.V` with 504. The prune saw the hold of a new restore, and put the manifest back.
The proxy then delivered the request, and the next prune removed the snapshot's files. The half-written prefix could not be finished.

**Cause.** [The withdrawal of a manifest](bug-L69-prune-removes-held-snapshot.md) was undone by a second rename, which left only the name that a pending request could delete.

**Fix.** On S3 the prune copies the manifest back, and `expired.V` stays until the hold ends. A prune that finds only that name puts the manifest back again, and removes nothing.

**Rejected.** A removal record, as for packs: it only says that a second copy is needed, and `expired.V` is one.

**Remains.** Between the late DELETE and the next prune, a resumed restore gets `not_found`. Without a hold, the request completes a removal that `--keep` or `--remove` had asked for.

**Test.** `TestLateDeleteOfAManifestRemovesNoHeldSnapshot`. The case above now finishes its restore.
