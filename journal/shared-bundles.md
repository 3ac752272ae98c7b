# A journal that refers to the bundle log

**Problem.** Three nodes on one machine stopped at 31,000 to 34,000 commits/s because each commit wrote 10 KB. Of those, the change journals
took 2.6 KB. They compressed and wrote the bundles that each node had just synced to its bundle log.

## Options

| Option | Verdict |
|---|---|
| Journal a move without its descriptor | Saves at most 40% of a block, and a watch would need the store's old versions for 10 minutes |
| No third copy in the bundle log, since the journal soon has one | Saves 0.9 KB. [Tried earlier](deferred-syncs.md): the comparison of inventories copies the batches anyway |
| Keep the segments in the bundle log for the journal's retention | Each start would replay 4 GiB of dead batches |
| Hard links from the journal's directory | Self-contained, but the bundle log could never recycle a file, and some file systems have no links |
| Pin a segment with an empty file, and rename the segment over it on removal | Chosen. The file name is the only state, and a segment that the journal never used is freed as before |

An [earlier entry](apply-costs.md) rejected references for three reasons. They hold, and became conditions:

| Objection | Answer |
|---|---|
| It needs a replica that is also a holder | Only a node that follows all keys refers, and only to batches that it has synced. Any other commit is inline, in the same block |
| Files are recycled only after the retention, and a growing file syncs at 200 µs of CPU instead of 80 | Below about 1,400 commits/s blocks stay inline. Above it the cost lasts for the first 10 minutes or 4 GiB |
| One damaged sector takes a batch and the write-ahead log together | That is one node's fault, and it copies from peers as for a damaged journal. A sole copy never refers |

A block stores the positions of its batches, each commit's index, and one CRC of the bundles' hashes. A read hashes the bundles again, so a
replaced bundle log is damage and never other data. A start reads every referenced batch, as it read every block. The journal rotates
when it first refers to a segment, so both leave together, and pinned bytes count toward its cap. After a purge no block refers to a
segment from before it; otherwise an idle journal would have pinned purged bytes for good.

## Result

Three nodes on four shared cores, 200,000 objects, 384 clients, batches of about 60; pages written, from the file system's trace points.

| Per commit, all nodes | Before | After |
|---|---|---|
| Journal bytes | 2,598 | 366, 429 |
| All disk bytes, with this change alone | 10,003 | 7,376 |
| Journal CPU, share of the profile | 6.4% | 3.0%, half of it the prefix filter |

A shared commit takes 31 bytes on each node, 26 of them its filter. The rest was inline. **Wrong guess:** that those were batches
which the deferring holder had not synced yet. A count showed that the first flush after each sync came too early to know the rate.
Such a flush now waits; [the totals](disk-bytes.md) include that.

The price is paid by a replay or a watch of stored blocks. In µs of CPU to read and decode one commit, four passes each:

| Inline | Shared, at first | Shared, with one decoding of a batch for consecutive blocks |
|---|---|---|
| 6.3 to 8.1 | 14.5 to 18.2 | 11.6 to 15.3 |

With all three nodes killed under load on four shared cores, replicas recovered in 2.0 to 5.2 s, against 2.3 to 5.2 s before; the
second restart of each run took 3.4 to 4.0 s against 2.5 s. The audits passed.

## Checks

`TestSharedBundlesSurviveAPowerLossAtAnyOperation` crashes before random file operations of appends, pins, removals and trims. The disk, fault and
membership suites also ran once with the threshold at one byte. All histories were correct. One assertion failed, that the journal's directory
grows by at most 25%: it went from 134 to 385 KB, beside a level 51 MB of batches.
