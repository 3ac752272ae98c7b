# Resumed watches fell behind until `journal_truncated`

A model-made test with recorded clients resumed 24 watches of a tenant with 25 shards after a rolling restart, under 300 commits/s.
Their lag grew until they lost their position.

## Cause

After a restart all earlier commits come from the stored journal, whose reads share 1/24 of each core. A `Watch` call decoded its commits several
times: to learn the page's size, to load it, and in each of the router's two rounds. It discarded what the quiet shards returned beyond the hot shard's page,
and the next call decoded that again. This saturated the pacer, and each of up to four reads then waited 1 s, for about 50 commits.

## Fix

A replica reads up to 1 MiB ahead and caches the page by key range. Reads inside it neither decode nor wait, and watches of one prefix share it.
The read-ahead shrinks as unread pages fill the cache, so many readers do not multiply the work. Index builders and backfills take the same path.

A larger share for the pacer was rejected, since it protects [hot replicas](../hot-replicas.md). Omitting the size probe would not suffice:
one page of 512 KiB a second is fewer commits than this load writes.

## Tests and cost

With a saturated pacer, `TestResumedReaderWaitsForThePacerOncePerReadAhead` waited 114 times without the fix, and allows 8.
The reproduction script `record-2-resumed-watch-never-catches-up` passes. The tester's run with 334 shards and power losses was not repeated.

The cache takes at most 64 MiB, or 1/32 of the memory, and is empty soon after the last such read. The share of 1/24 still bounds how many
watches of different prefixes or positions can catch up at once.
