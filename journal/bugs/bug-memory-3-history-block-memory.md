# memory-3: concurrent reads of large history records exhausted replicas

A model-made test of memory limits found it. After 30 commits that each deleted 3,900 absent keys of 1 KB, 2,000 concurrent gets of one
empty object at an earlier snapshot killed two of three nodes.

## Cause

The delete of an absent key adds to its page's history record, so the page size does not bound a record. Each read of evicted history
allocated the stored and the decoded block, here 8 MB, without a reservation.

## Fix

Reads of blocks above 32 KiB share a budget of 32 MiB, and drop the block after each record. Readers that wait for the same block share
its decoding through a weak pointer. A large record is now written as its own block, so reads of its neighbors do not wait.
Splitting records was rejected: it would not cover stored history.

A first version still ran out of memory, because the record decoder retained the previous block while its reader waited for the next.

## Tests

`TestConcurrentReadsOfLargeHistoryRecordsAreBounded` fails with the budget disabled. The reproduction script
`memory-3-old-snapshot-reads-kill-replicas` passes, with a peak of 608 MiB against 598 MiB before the reads.

## Cost

Such reads remain slow, since each visits 117 MB of records: in the script, 344 of 6,000 succeeded within 8 s. Other tenants' reads of
large history blocks wait in the same queue, and a canceled request does not leave it. In history from earlier releases, a large block
may be decoded again for each small record in it. The format is unchanged.

## KH15: the queue had no bound

A store read has no context, so reads whose callers had gone stayed in that queue, and delayed all later ones. A wait now ends after 2 s, and the replica answers `unavailable`.
`TestReadLeavesTheQueueForLargeHistoryBlocks` shows it. The script was not available for a rerun.

The reads stay slow, and tenants still share the queue (`TestKnownIssueReadOfAnOldVersionVisitsTheDeletesOfAbsentKeys`). Keeping the reservation for a whole read was considered, and by estimate gives
no more reads a second, since it ends the sharing of decoded blocks. A fix must keep the deletes of absent keys out of the records that a get visits, which changes the stored format.

Omitting those deletes is not safe either. A transfer applies new commits while it imports older values, and the record of a delete is all that ends a value which arrives later.
So the store would have to learn which ranges may yet be imported, and an error there would revive a deleted object. That was not attempted for a slow read.
