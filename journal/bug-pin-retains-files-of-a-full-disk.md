# A pin retains whole files after deletes on a full disk

Open. **Found by** a model-made test of memory: with a pin of 3 MB, the shard store kept 49 of 283 MiB after all objects were deleted. Puts worked again.

**Cause.** On a full disk an old value refers to its stored page instead of copying it. The file of that page, up to 64 MiB, stays as long as the record.

**Not fixed,** because copying the value into the record would move the later records of its segment, whose addresses other records hold.

`TestKnownIssuePinRetainsWholeFilesAfterDeletesOnAFullDisk` spreads the pinned 1% of the keys over many files, and retains 55% of the bytes.
