# H51: `--prune` freed nothing on a full disk

**Found by** a model-made tester of the fix of L50. Release 0.5.0 does not have it.

**Cause.** Before any removal, a prune wrote each unrecorded decline to its manifest, even to one that it was about to remove. A failed write ended the run.

**Fix.** An expired manifest is not written. If the disk or the quota is full for a retained one, the prune spares the snapshot with the lowest total, which shows that decline,
warns, and removes the others. The next prune records the decline and removes that snapshot.

**Rejected.** Ignoring the error: after 100, 48 and 120 objects, the next prune would remove the first snapshot. Removing the data before the manifests: a kill would leave listed snapshots that cannot be restored.

**Cost.** If the spared snapshot is the only expired one, freeing its space needs `--remove`.

**Tests.** `TestPruneOnAFullDiskRetainsOnlyTheEvidenceOfADecline`, which fails without the fix. The reproduction script `prune-fails-on-full-disk` passes.
