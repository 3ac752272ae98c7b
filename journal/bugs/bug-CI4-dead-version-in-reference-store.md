# The reference store kept a dead version

Repeated runs of the model-made `pebblestore.TestConformance/RandomHistory` failed 3 times in 381. Only tests use this store. Both
causes lost the reminder to reclaim a key, and no read was wrong.

| Cause | Fix | Test |
|---|---|---|
| Two imports with the same version and first entry had one queue key, so the second record replaced the first | The key has the hash of the record | `TestImportsWithTheSameFirstEntryAreBothReclaimed` |
| A commit during an import deferred a key at its version. The import's record then lowered that version, and the key left the table too early | The higher version stays | `TestImportDoesNotLowerADeferredVersion` |

Each test fails without its fix. Seed 14026252620484258607 passes with the second fix alone, and 300 further runs passed.
The cost is a hash for each queue
record and a read for each deferred key.
