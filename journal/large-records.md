# Large records in the serial stage

## Problem

The certifier applies one entry at a time, so all commits and fresh reads wait for its slowest record. One commit with 400,000
ranges, in a folder with 250 newer writes, stopped a cluster for 4 to 12 s: each range scanned those 250 names again. The aim is
that no record delays others by over 25 ms.

The first guess was that ending the repeated scan would suffice. `BenchmarkLargeRecord` showed three more costs, each above 25 ms:
expanding the compressed keys, one query for each read, and inserting the writes.

## Options

| Option | Verdict |
|---|---|
| Only a limit on reads | At the measured 0.35 to 2 µs per item without the repeated scan, 25 ms is as few as 13,000 items. A legal copy has 200,000. It does nothing for writes |
| Abort when a budget of queries is used up | Deterministic, but a large listing beside steady traffic would never commit |
| Check on several cores | Checks modify the history, and a voter may have two cores |
| Move the work out of the serial stage | Chosen |

Only the last was built. A record with more than 64 reads is large. One with more than 2,048 reads or writes, or with writes to
more than 4,096 folders, is also bulk.

1. **Index instead of expanding.** One pass validates the keys and keeps every 128th. This is nearly all of the remaining delay.
2. **Bisect.** One query of the enclosing range clears many reads. One newer write among 320,000 reads needs at most 40 queries.
3. **Precheck.** Bisection does not help when writes lie between all reads. So the leader checks before it proposes, and writes
   the version through which the reads are clean, or the conflicting item, into the record. Voters check only the later commits.
4. **Defer the writes.** A goroutine inserts those of a bulk record. Until then, checks search the record itself, which is sorted.
5. **One bulk record at a time**, from precheck to decision, and alone in its batch. Otherwise two imports with interleaved keys
   would meet in the serial stage. One that has waited for 1 s gets `overloaded`.

Background work holds the history for 100 µs at a time, and a waiting `Apply` goes first. Decisions stay exact:
`TestLargeRecordsMatchBruteForce` compares them with a model, and with a voter that never inserts in the background.

## Results

`go test ./internal/ordering/certifier -run '^$' -bench LargeRecord -benchtime 5x`, on a 32-core AMD EPYC at a load average of
20 to 30. Before is the median of three calls of `Apply` at commit 525c4b7. After is the longest `Apply` from the precheck until the
writes are inserted, beside one small commit per millisecond. The five steps were not timed separately.

| Record | Before, ms | After, ms: median, maximum | Whole duration, ms |
|---|---|---|---|
| 320,000 keys; 250 newer writes | 573 | 9, 13 | 41 |
| 160,000 ranges; 250 newer writes | 1,270 | 9, 9 | 33 |
| 320,000 keys; a newer write after each | 111 | 9, 11 | 551 |
| 160,000 ranges; the same | 117 | 9, 15 | 361 |
| 320,000 keys; 2 million newer writes in 5,000 of their folders | 396 | 9, 18 | 349 |
| 160,000 ranges; the same | 306 | 8, 9 | 328 |
| 320,000 keys of 1,000 bytes | 775, then invalid | 12, 14 | 31 |
| 100,000 writes in one folder | 29 | 3, 4 | 35 |
| 100,000 writes in 2,000 folders | 22 | 3, 11 | 19 |
| 100,000 writes, each in its own folder | 97 | 4, 6 | 134 |
| 100,000 writes, each under 16 new folders | 439 | 8, 9 | 970 |
| 100,000 writes of 1,000 bytes | 160 | 3, 3 | 163 |
| 160,000 ranges and 100,000 writes, of 1,000 bytes | 932, then invalid | 12, 21 | 205 |
| The largest record that is not large, in busy folders | 9 | 12, 12 | 15 |

Two attempts missed the aim. With a limit of 250,000 keys or ranges, the row with all limits took 25 to 32 ms, so a range now counts
as two reads. The largest ordinary record took 57 ms, until folders counted toward its size and the names that may wait outside the tree
fell from 4,096 to 1,024 per folder.

## Costs

- A record with interleaved writes takes up to five times as long itself.
- The cluster decides one bulk record per log round trip.
- `BenchmarkApply/standard` in concurrent pairs gave 3.64, 4.35 and 3.83 µs per record before, and 4.15, 3.84 and 4.16 after. Alternating
  runs gave 3.88, 3.58 and 3.96 against 3.99, 4.25 and 5.32. The machine was too busy to be sure, but both medians are about 9% slower.
- Not covered: 64 ranges whose 16 ancestor folders all have 1,024 unindexed names, and small commits that share a batch with a large
  record that is not bulk, and so wait for its precheck.
