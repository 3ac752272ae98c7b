# Disk bytes of a commit

**Problem.** Three nodes wrote 10 KB per folder transaction, which made a shared disk their limit.

**Method.** Three nodes and the generator on four cores of a busy machine, 200,000 objects, 384 clients in closed loop for 15 s. Batches have about
60 commits, as at 30,000/s on an idle machine. Bytes by file are pages from the trace point `ext4_writepages_result`. No latency was measurable there.

## Changes, each by itself

| Change | Bytes per commit, all nodes | Before | After | Cost |
|---|---|---|---|---|
| The journal [refers to the bundle log](shared-bundles.md) | Journal | 2,598 | 122 to 233 | See there |
| The tail marker copies batches of up to 16 KiB, not 256 | Markers | 1,258, 1,498 | 443 | A larger batch waits for two syncs in sequence. Damage to it is detected as before, but repaired from a peer |
| Huffman coding of entries over 8 KiB, once at the leader | Raft entries, on disk and wire | 1,290, 1,305 | 1,043 | 1.6 µs per record to encode, and 0.6 on each voter to decode |
| The Raft log defers its segment header wherever a marker proves the sync | Raft log besides entries | 474, 442 | 215 | None: a sync that ends with a vote still writes it |

The marker's limit regulates itself. Small batches keep the concurrent sync, and a disk that falls behind makes batches larger.

## Together

Three alternating pairs of runs.

| Bytes per commit, all nodes | Before | After |
|---|---|---|
| Bundle log | 2,735, 2,826, 2,741 | 2,739, 2,633, 2,751 |
| Journal | 2,625, 2,598, 2,633 | 122, 233, 131 |
| Raft log | 1,811, 1,860, 1,836 | 1,284, 1,249, 1,320 |
| Tail markers | 1,523, 1,532, 1,542 | 451, 457, 514 |
| Store; about 45 MB in each run, whatever its rate | 726, 833, 884 | 627, 1,258, 943 |
| All, as `quire-bench` reports | 10,314, 10,673, 10,523 | 5,823, 6,833, 6,344 |
| Server CPU µs | 553, 637, 580 | 526, 684, 637 |

The logs and the journal fell by 48%, and the total by 40%. CPU followed the machine's other load and decides nothing. Three copies of
each bundle and record are 3.6 KB. Another 0.9 KB depends on the number of batches: the page that each sync rewrites, and the markers.

## Disk work of a whole quorum

On 59 machines at 75,000/s, commits paused for up to 71 ms. Checkpoints of the certifier followed log time, so every voter wrote 5 s of outcomes, about 7 MB, at the
same entry. Logs with the same content also rotated together, at three to five syncs each. No quorum could hide either. Both now have a phase
that depends on the node's id, and outcomes reach the device 256 KiB at a time. The cause of those pauses is not established, and the gain is not measured.

## Not kept

Real batches and entries of that run; bytes and µs per commit, best of three passes.

| Coding | Bundle | Encode, decode | Record | Encode, decode |
|---|---|---|---|---|
| None | 1,549 | | 432 | |
| Huffman alone | 1,278 | 5.7, 2.1 | **339** | 1.6, 0.6 |
| S2's better search and Huffman | **849** | 8.3, 2.7 | 325 | 4.3, 1.2 |
| zstd, fastest | 831 | 13.9, 2.2 | 322 | 3.7, 0.8 |
| zstd, default | 793 | 25.6, 2.6 | 302 | 9.3, 0.9 |

[An earlier trial](consensus.md) found only 13% for zstd on records. A bundle has about 300 bytes of hashes and ids, and a record 56, so no coding halves either.
