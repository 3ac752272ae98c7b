# Check of erasure coding, paged indexes, witnesses and direct reads

A model that wrote none of this code tried to lose a byte or get a wrong answer, on real processes of one machine with load averages of 11 to 90.
**No byte was lost, and no search or commit was wrong.** It found three defects:

- [Stubs on an old image blocked drains and decodings](bugs/bug-stale-stubs-block-drains.md), fixed.
- [An old image spreads purged chunks](bugs/bug-old-image-spreads-purged-chunks.md), open.
- [A direct read of an isolated replica ignores a purge](bugs/bug-direct-read-ignores-a-purge.md), open.

## Erasure coding

Twelve nodes in three zones, f = 2, and about 100 bodies of 128 KiB to 4 MiB. Every read compared its bytes. Kills had random times, and kept the page cache.

| Run | Result |
|---|---|
| 32 faults beside puts, deletes and switches of the coding: kills, a destroyed zone, old images, emptied disks, damaged packs, drains, forced removals, a higher f | Every body was read after each, without a zone or two hosts |
| 12 rounds of 30 overlapping steps: kills, pauses, cut links, drains, changes of f and of the coding, two old images | The same, without a zone |
| 4, 5 and 7 nodes started on empty directories, and 7 removals in 2 s | The dangerous ones were refused, and every body was read |
| Three forced removals beside two nodes that were down, then a decoding | Every body was read |
| Four, six and twelve full or nearly full disks, during a coding, a decoding and the loss of a zone | Every body was read |
| Overwritten, truncated and deleted fragment files on three hosts, twice | Repaired; two further hosts could then stop |
| `cluster recover` dropped the start of a coding, its end, or several of them; f = 1, with three separate voters | Every body was read |
| A backup without a zone, then a purge beside two old images | The backup verified. No file had the purged bytes after 8 minutes, when the confirmation still waited for an index |

Some reads failed only because the test sent them to a node that was starting.

T30 ran with 736 MB instead of 20 GB, all in the page cache, and three times alternately:

| | Replicated | Coded |
|---|---|---|
| Bytes in packs and indexes for each byte | | 1.549, 1.546, 1.546 |
| Reads, MB/s, the median of three | 2,352, 2,488, 2,167 | 2,386, 1,588, 2,367 |
| Without a zone; three hosts; two hosts | | 2,340; 1,720; 2,353 |
| p99 of 300 transactions/s, ms | 9.4, 26.7, 12.5 | 13.6, 30.0, 14.7 during the conversion |

The p99 rose by 44, 12 and 18%, so one run misses the 20%. The status showed at most 13% as coded at the end of those 7 s, so they may cover only a part of the conversion.
An emptied host was healthy 5 s after its start. A zone was destroyed under load, and every byte was read.

## Indexes

One node of 512 MiB paged up to 280,000 keys of 800 bytes, with its index on a separate file system that was filled, frozen, and given damaged pages.
Its 255 answers equaled a model. 136 searches for the newest version were refused after 2 s, mostly from the full disk on, so few answers cover the later faults.
**The page file took 3.8 and 4.1 times the bytes of the keys**, which the docs do not state.

Six nodes spread 400,000 objects during their load, beside three kills. All 8,800 answers were exact, and none was refused, also right after two restarts of all nodes.
Those had about 200 searches/s, so they do not repeat the saturated builder that failed 6%.

## Witnesses

3,980 commits with a listing, beside overwrites, deletes and moves of its witnesses, kills and partitions, and with arbitrary guard versions, had the same child prefixes just before
their commit. 1,251 of them had an overwritten witness. Then `cluster recover` dropped the commit that had recreated a deleted witness, and callers sent its version as the guard, also to
the isolated node that had confirmed it. All 8,865 decided commits aborted. That node restarts before it can propose into the new history.

## The record checker

| Nodes, seed | Commits | Violations |
|---|---|---|
| 3, 90311 | 27,094 | None |
| 13 with roles, 90313 | 25,585 | None |
| 12 with coding and backups, 90312 | 11,127 | **One**: no backup finished within 90 s. In that time three faults ran, the load average was near 90, and the nodes logged 64 disk stalls. The cause is not proven. The same seed, without the other tests beside it, had none in 13,010 commits |

No process exited without an error line.
