# Collecting chunks

## Problem

Moves and copies share chunks between keys and shards, so no shard knows when a chunk is dead. Abandoned uploads, aborted
commits and hedged writes leave chunks that no shard ever saw. The design target is 300 nodes and 60 million objects,
where most transactions are moves that make no garbage at all.

## Options

These were compared by reasoning. Only the last was built.

| Option | Against |
|---|---|
| Reference counts | Each move would update a count on another node, exactly once. Uploads need a sweep anyway |
| A Bloom filter per group | False positives keep 300 MB bodies at random. Exact ids cost 16 bytes, 3.2 MB per node at the target |
| Scanners push ids to the holders | Each holder must know that it has heard from every shard, and ids travel once per copy |
| Scanners keep ids, and sweepers pull them | State on the scanners for the length of a cycle |

With the pull, a sweeper that lacks one answer simply fails. Sweep tasks are sized to a million ids, so the target needs
60 tasks of 300 calls each, not 300 times 300, and no node holds more than a 60th of the ids. These figures are
arithmetic: the largest cluster that ran a cycle had 12 simulated nodes.

## Why scans at different times are safe

Every scan reads through the same version S, taken with the lease floor from one log position. Afterward a chunk below
that floor can only be copied from a key that the transaction read, and certification proves that key unchanged up to the
commit. So the chunk is in some key at S, and that key's shard reports it. The pin at S only keeps a long scan from failing.

## Scheduling

A scan per interval would read 60 million descriptors for nothing on a cluster that only moves. A scan after any
commit that is not a pure move is no better, because the folder transaction rewrites a manifest. The gateway does not
know whether the manifest's old body had chunks, and reading it would lengthen the commit. It now reads the old value
afterward, for at most 50 commits a second. Deletes, overwrites and chunk writes are reported without a check. A hint that
is lost with a gateway, or missed by the sample, waits for the next cycle or for 6 hours.

## What failed

- **The pause after a cycle was 20 times its duration.** A scanner that was paused for 1.5 s then delayed the next cycle by
  30 s, and one cycle ran in 34 s of moves. The pause now follows the scanned bytes.
- **Space did not all come back.** Deletes become collectable over several cycles, so a pack that is compacted after the
  first can end between 66% and 100% live, and stayed so. A pass at 90% now follows two read windows without new garbage.
  The test first expected 99% of the deleted bytes, which no threshold below 99% can promise; it expects 88%.
- **Tombstones lived for a day**, and the index grew through the whole churn test. They now live for one upload lease. A
  holder that missed a sweep gets another cycle when it returns, so they need not cover its absence.
- Collection seemed stuck on full disks after a crash of all nodes. The first guess, a pin orphaned by the crash, was
  wrong: with puts refused the version hardly advances, so the load's readers of old versions kept pinning those from
  before the deletes. That test now stops the load before it waits for the space.

## Churn

Peak bytes over three simulated nodes in each 70 s, with 100 KB of abandoned uploads and 240 KB of manifests a second:

| Data | 1 | 2 | 3 | 4 | 5 | 6 |
|---|---|---|---|---|---|---|
| Packs, MB | 13 | 25 | 35 | 38 | 37 | 34 |
| Chunk index, KB | 64 | 106 | 152 | 178 | 169 | 150 |
| Shard stores, MB | 52 | 103 | 133 | 151 | 160 | 142 |
| Journals, MB | 45 | 45 | 48 | 48 | 48 | 48 |
| Heap, MB | 121 | 174 | 191 | 195 | 160 | 188 |

Bundles (9 MB), the log (6 MB) and outcomes (60 KB) were level from the first. The test first compared the second period
with the third, which is before the load has filled its key space and the stores have passed three checkpoints.

The stores then failed the limit of 25% once, at 139 and 183 MB. A run of 14 periods showed no leak: from the sixth on they
stayed between 149 and 175 MiB. A store keeps two checkpoint intervals of history and up to two more as spare files, so
its size varies by a third. The test now bounds it by 4.5 intervals of writes, where a leak would reach 7.

Packs then failed the limit of 25% in three of four runs: 29 to 43, 24 to 33 and 21 to 27 MB, against 42 to 23 MB in the
fourth. The first guess, that the pinned bodies differed, was wrong: they were 12.7 MB in both periods. A trace showed no
leak. Pins keep up to 43 MB of manifests, so the pause after a scan grew from 5 to 80 s, and one node's packs swung between
3 and 14 MB with a period longer than the test's. The test now bounds packs and the chunk index by their design. It also stops
the load, and requires that packs fall to 5% of the stored bytes, which finds slower leaks than the comparison could.
