# Purged words stayed in the index files

**Found by** a model-made review of the purge; the manual advised `index rebuild`. A segment keeps the words of a deleted body until a merge is worthwhile, which may be never.

**Fix.** Each builder asks for the time of the last purge every 5 minutes. After a newer one, it waits for a sweep at a later version, rewrites each segment file that has a dead document, and persists.
The standby then drops its old files. The manifest records the purge, so a restart or a move neither skips nor repeats the work.

| Option | Verdict |
|---|---|
| Raise the rebuild count at each purge | Rejected. It reads and extracts every body again, and needs memory for two indexes |
| Rewrite only the partitions that overlap the prefix | Rejected. After a split, both halves have the whole files |

**Cost.** One rewrite of most segment files for each purge, at the background rate, and at a mean of 256 KiB/s for each partition if purges are frequent. Release 0.5.0 ignores the manifest's field.
An evicted partition rewrites nothing until it has returned.

**Test.** `TestPurgeErasesWordsAndNamesFromIndexFiles` searches the files of all nodes, and failed before.
