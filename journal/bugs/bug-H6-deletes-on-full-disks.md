# Deletes failed on full disks

Found by model-made tests of storage and of the known limits. The status advised deleting objects, and the deletes got `no_space`.

| Trigger | Cause | Fix |
|---|---|---|
| Another program keeps the disk full | The node removed its whole ballast, and the program took that too | A quarter is released at once. The rest shrinks only when a write fails, from 4 KiB up, and counts as free for deletes |
| Puts with large metadata | Accepted puts reach the journal and the shard store later, and gateways learn of a full disk after two heartbeats | Dirty pages count as used. A holder refuses a batch whose puts, with those of the last half second, would leave less than half of the reserve |
| A large delete (by reading) | Its old versions were written at once. That write would wait for space under the lock that their reclamation needs | On a full disk they expire in memory, and the checkpoint waits for that |
| A compaction or checkpoint that does not fit (by reading) | It would take the ballast, and then wait for ever | It does not begin |

Preallocated log files were rejected: every other file that a delete and its collection write would need the same. Refusing all large batches
would have refused recursive deletes, and the stored size of a batch says nothing about compressible metadata.

**Tests.** `TestDeletesWorkOnADiskThatAnotherProgramKeepsFull` and `TestDeletesFreeADiskThatMetadataHasFilled` also require that puts work again afterwards. The reproduction
script `full-disk-blocks-deletes` passes. `TestExhaustedDisksRefuseEveryCommit` expected the bug after two fills, and now removes the ballast before the second.

**Cost and limits.** One more RPC field, and an atomic addition for each changed page. Very fast puts may get `no_space` about a second before the disk is full. The ballast is finite: a
program that takes every freed byte for ever still ends deletes in the end.
