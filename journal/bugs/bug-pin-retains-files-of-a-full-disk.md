# A pin retains whole files after deletes on a full disk

**Found by** a model-made test of memory: with a pin of 3 MB, the shard store kept 49 of 283 MiB after all objects were deleted. Puts worked again.

**Cause.** On a full disk an old value refers to its stored page instead of copying it. The file of that page, up to 64 MiB, stays as long as the record.

| Option | Result |
|---|---|
| Copy the value into the record | Rejected on paper. It moves the later records of the segment, whose addresses other records hold |
| A table of forwarded locations | Rejected on paper. It needs memory for each page, and a new manifest format |
| Punch holes into the file | Rejected on paper. The file system interface has no such call |
| Copy the page, and overwrite the record's location in place | Chosen. Padded varints give each location one length, and release 0.4.0 reads them |

Pages are copied only out of a file of which under half is needed, and not while a checkpoint could free space first. A record that release 0.4.0 wrote keeps its file until its pin ends.
The padding adds about two bytes to each old value on a full disk.

`TestPinRetainsOnlyItsPagesAfterDeletesOnAFullDisk` spreads the pinned 1% of the keys over many files. It retained 55% of the bytes, and now 1.7%.
`TestFullDiskMatchesPebbleStoreThroughPowerLosses` also reaches the copy.
