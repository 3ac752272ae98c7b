# Page store

The Pebble store took over 40% of server CPU in the folder transaction, about 700 µs per commit over
three nodes, and its serial apply limited the rate. `internal/data/shard/store/pagestore` replaces it.

All times were taken on a busy 32-core virtual machine (load average 15 to 36), where repeated runs
differed by up to 50%. They rank options; they are not capacity figures. The data is 2 million
objects with the benchmark's names and descriptors, on real files:
`go test -run '^$' -bench . -benchtime 50000x ./internal/data/shard/store/pagestore`.

## Result

| Operation | Measured | Target |
|---|---|---|
| Apply with history, one goroutine | 9-16 µs per commit, under 100 B of garbage | 8 µs |
| Apply of 128 commits, 4 workers | 6.7-10.1 µs of wall time per commit | |
| Apply with a 64 MiB cache under 222 MB of pages | 24 µs, and 8 KB of evicted pages, per commit | |
| List 58 entries, 300 commits back | 9-13 µs, under one allocation, 8.7 KB of results | 3 µs |
| Get the 12 keys of a move, no page in the CPU cache | 12-15 µs | 2 µs |
| List 150,000 commits back, history in memory | 54-62 µs | |
| List 250,000 commits back, history partly on disk | 145 µs | |
| Checkpoint of 222 MB under writes | 0.75 s; batches of 16 took p99 0.5 ms (0.3 ms without), at most 10.6 ms | |
| Open | 34 ms | |
| Disk bytes per commit | History 1,110, journal 1,100, checkpoints about 220 | 2,000 |

The CPU targets and the byte target are missed. A commit reads about four pages, 22 KB by their mean
size, and the profiles are flat apart from cache misses: a third of a get and a quarter of a listing
is the prefetch loop waiting for memory. The next steps would be keys apart from descriptors within a
page, so that a get reads a third of the bytes, and listings encoded straight from the page.

In a local three-node run at 10,800 commits/s, one node spent per commit 16 µs in `Apply`, 7 µs writing
history, 8 µs in the journal and 6.5 µs loading and decoding bundles. That was before the workers.

## Layout

| Option | Verdict |
|---|---|
| Immutable pages that readers alias | Not built: by arithmetic, 22 KB of garbage per commit |
| Slotted pages updated in place | Not built: the heap would need compacting every third write |
| Front-coded pages, merged into a recycled buffer that is then swapped in | Chosen. One format in memory and on disk; readers copy a page under its mutex |

Pages of 4 KiB applied in 13.6-15.4 µs against 10.6-11.9 µs for 8 KiB, side by side. 12 KiB was no
faster than 8 KiB. Splits prefer the entry that shares least with its predecessor, which is usually
the first of a folder. 222 MB of pages take 331 MB of memory.

## What each change gained

| Change | Apply, per commit |
|---|---|
| First version | 16.8-19.8 µs |
| Huge pages, tried by advising the whole Go heap | 12.3-13.3 µs, side by side |
| Page buffers in huge-page slabs outside the Go heap, and prefetching across a batch | 10.6-11.9 µs; not measured separately |
| `PREFETCHT0` instead of `PREFETCHT1` | Within noise |
| 4 workers, each with its own directory groups, for batches of 128 | 9.1, 12.0, 11.5 µs became 7.8, 6.7, 10.1 µs, alternating |

The workers gain far less than 4x. The machine had no idle cores, so whether they or the shared
history mutex are the limit is not known. Prefetching all pages of a read first made a get 10% and a
listing 14% faster. The first benchmark used `b.StopTimer`, which stops the world; it now takes its own times.

## History

An undo record for every write was the first plan. Storing each old value with the interval in which
it was current makes a put of an absent key free: a third fewer keys in the log, and no history at all
for a bulk load. The price is in `Import`, which must find the first later write of each key.

- The parts of a split page share one chain. A folder that grows while one key is overwritten would
  make a scan quadratic, so a range read remembers the records that it has visited. Each page of an
  export still follows such a chain again.
- `Import` splits a page before it adds history, for the same reason.
- A record cannot move, because newer immutable records point to it. Under a pin, the other records of
  a segment are zeroed and the segment is compressed again, so addresses stay valid.
- Floors of 0 outside a node's ranges would have retained the records of every page at their edge.
  The replica therefore raises the floors of the keys that it does not track.
- S2 shrinks history only from 1,233 to 1,108 bytes per commit, for about 2.7 µs of background CPU.
  It stays because disk bytes are over their target, and the zeroed records need it anyway.
- Writing no history, and rebuilding old versions from checkpoints and the journal, would halve the
  bytes. I thought that it needed the store to own the journal. It does not: see
  [deferred-checkpoints.md](deferred-checkpoints.md), which also replaces the checkpoint timing below.

## Checkpoints and files

A checkpoint starts by listing the directory groups. The first write to a page that it has not reached
hands it the old buffer, so nothing is copied, and page memory can double until it ends. It starts a
writeback every 512 KiB, and sleeps half of the time while commits arrive. Directory groups are
written only if their hash has changed. The replica starts one after about a million folder
transactions, which by the figures above replay in 12-16 s of CPU; the replay was not timed.

Space is accounted by marking: each checkpoint sums the live bytes of each file. An empty file is
overwritten, and one below a third is moved by the next checkpoint. History and the journal write to
fresh blocks until they have first reached their retention.

A write to a damaged page marks it as unreadable and continues. Returning the error would have stopped
the node again at every replay, before it could copy its ranges from a peer.

## Tests

`TestLeaseLetsASlowTransferFinish` failed because its transfer ended before its check: deletes of
absent keys are no longer exported. It now has twice the commits, and asserts that the transfer is
still running.
