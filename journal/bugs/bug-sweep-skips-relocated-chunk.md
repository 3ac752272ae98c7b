# A sweep skipped a chunk that a compaction had just relocated

`TestShrunkClusterRetiresOnlyEmptyBlobGroups` failed intermittently: one member of a sealed group never reported it empty. A placement change was the
first suspect, but the maps were as expected.

A sweep replaces an index row only if it still equals the scanned one. The sweep of one group starts a compaction, which may relocate a dead chunk of the next
between its scan and its replacement. That chunk stayed until the next collection, up to 6 hours later. The sweep now scans such a page again.

`TestSweepDeletesChunkThatIsRelocatedMeanwhile` fails without the fix. With it, the retirement test passed 140 of 140 runs. The cost is one more scan of a page in that race.
