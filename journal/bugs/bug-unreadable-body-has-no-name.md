# No tool named the object whose body was unreadable

**Found by** a model-made test of the operator's tools. With one damaged chunk on a single node, `backup` and `export` failed with the number of a blob group. The manual advises finding the object with a backup.

**Cause.** A `Read` of many keys returned the error of the blob client, which knows no key.

**Fix.** The gateway adds the key to that error, so every client gets it. A backup still stops at the first such object.

**Cost.** None.

**Test.** `TestErrorOfAnUnreadableBodyNamesItsKey` fails without the fix. The reproduction script `backup-names-no-unreadable-object` passes.
