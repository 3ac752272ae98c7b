# Conflict history

## Problem

The certifier is the one serial stage, and every voter runs it. It must answer exactly whether a key or a range was
written after a snapshot, with 16 million keys of history, in 10 µs per record and ideally 3 µs.

## Method

`go test ./internal/ordering/certifier -run '^$' -bench Apply -benchtime 10000x` times the whole of `Apply`: decoding, conflict
check, insertion and the outcome store, with checkpoints running. A batch has 50 records. A record has one range, 13
keys that it both reads and writes in two of 40,000 uniformly drawn folders, and 673 bytes. Timing starts when the
history is at its key limit. All runs were on a busy 32-core AMD EPYC (load average 14 to 50), with the candidates
running at the same time, so the ratios mean more than the absolute numbers. Each candidate passed the same test
against brute force.

## Candidates

| Step | µs per record, three runs | History |
|---|---|---|
| A. Radix tree with the maximum version per subtree (commit 2acbc65) | 23.3, 35.5, 27.3 | 1,164 MiB |
| B. Hash table of folders, names appended to a log, tree filled on demand (commit 8124b2b) | 5.4, 5.0, 6.6 | 660 MiB |
| B, prefetching for 16 records at a time | 3.9, 4.2, 5.5 | 660 MiB |
| The same, with a custom outcome table and keys grouped by folder once (kept) | 3.2, 3.2, 3.7 | 660 MiB |

The last step has two changes that were not timed separately. In the profile before it, the Go map took about 1 µs
and grouping the keys three times about 0.8 µs.

A spent over half of its time inserting: several dependent cache misses for each of 13 scattered keys. The guess beforehand
was 5 µs. A hash table of single keys would also pay one miss per key, and would still need an ordered structure, so
it was not built.

B touches memory per folder instead of per key. A write sets a version in its folder and the ancestors, and appends
its names to a sequential log. A check of a whole folder, or of anything in an unchanged folder, is one lookup. The
table compares paths, so a hash collision changes no answer. Otherwise the check scans up to 256 names that are newer
than its snapshot, and past that moves them into A's tree, once. At most 4,096 names per folder wait outside the tree.

Memory is freed by generations of 4 million keys. That needs no deletion code and no free lists, and the folder table
never rehashes, since each generation sizes a new one. An idle cluster holds no history.

## Other traffic

One run each, on the final code.

| Traffic | µs per record | History |
|---|---|---|
| As above | 3.4 | 660 MiB |
| Ids chosen by the caller | 3.9 | 660 MiB |
| The range is a part of the folder | 3.6 | 675 MiB |
| 10% of the snapshots are 10 s old | 3.4 | 639 MiB |
| 10% are 10 s old, and the range is a part of the folder | 8.5 | 655 MiB |
| 1.2 million folders | 6.4 | 1,402 MiB |

The fifth row misses the goal of a cost that is independent of snapshot age. An old snapshot that reads parts of
folders which changed many times since costs about 50 µs, mostly one cache miss for each commit scanned. The cost
is bounded per folder and generation, but it is not flat. Attempts on that row:

| Change | Before | After |
|---|---|---|
| Range checks scan the log instead of always indexing it | 12.7 µs, 1,369 MiB | 9.9 µs, 655 MiB |
| Name lengths before the names, so that loads overlap | 10.5 µs | 10.6 µs: no gain |
| Pages as slices, which avoids Go's nil check load | 9.4 µs | 8.5 µs |

The profile suggested that the nil check also explained A's cost. It did not: A went from 23.5 to 23.0 µs.

## The log alone

`BenchmarkLog` in `internal/ordering/sequencer` runs three voters and four gateways in one process, over loopback TCP and on one disk,
with 64 records per entry from the standard namespace of 60 million objects (1.2 million folders). `BenchmarkApply` now uses
the same records, so its figures are not comparable with those above.

The first run, at a load average of 13 to 45, gave 76,000 to 84,000 records/s, and the certifier was the limit. Most
folders are new to a generation, and prefetching followed only the parents of known ones. So each ancestor of a new folder cost two
dependent misses, for its slot and its path. Prefetching now walks up by hash until it finds a folder: 5.3 against 4.8 µs per record
in one run each at a load average over 50. The next cost was the feed's spans, six allocations per record and now three per entry.

## One thread against several

| Form | Verdict |
|---|---|
| Decode and hash on other threads between append and commit; serial decisions | Built: "Decode large log entries on other threads during replication" |
| Insert on a second thread, behind a filter of recent writes | Not built. Each conflict or false positive waits for that thread, every 50 to 100 records by estimate |
| Partition the history by folder, fork and join for each entry | Not built. An entry takes about 200 µs and a wakeup 50 to 100 µs, and each partition repeats the ancestors |

Decoding is a pure function of the entry, so it cannot change a result; `TestPrepareChangesNoResult` checks that with replaced
entries. It applies from 20 KB per entry, about 50,000 commits/s through one gateway, so the standard run does not pay a wakeup for it.
On an idle machine, alternating, `BenchmarkLog` with 8 entries in flight decided 109,973, 148,347 and 147,422 records/s without it,
and 158,332, 162,762 and 152,947 with it: 7% at the median, for about 10% more CPU. It stays. With 32 entries in flight, one longer
run was slower than with 8 (69,539 against 115,506), so more depth does not help. The aim of 300,000 is missed.

## Later attempts

On separate machines at about 85,000 commits/s, `Apply` kept a voter's core 37% busy. Its profile is cache misses, some on records that another core has decoded.
Seconds of CPU under `Apply` in a whole run of `BenchmarkApply`, three simultaneous pairs on a busy machine:

| Change | 2 million objects: before; after | 60 million | Verdict |
|---|---|---|---|
| Prefetch the next record's decoded keys, and each folder's newest chunk | 7.6, 6.7, 6.5; 8.3, 7.3, 7.2 | 8.9, 9.5, 9.6; 10.0, 9.3, 9.9 | Dropped |
| All pages of the history in huge pages, never freed | 6.3, 6.9, 6.7; 7.4, 6.6, 6.3 | 9.1, 8.3, 9.5; 9.6, 9.4, 10.3 | Dropped |

**Wrong guess:** that address translation costs a third here, as in the page store. A record still takes 4 to 6 µs, so 300,000 records/s need a second thread.

## Old snapshots in a cluster

Two clusters of three nodes ran at the same time on the same four cores, with 200,000 objects and 96 clients each. In one, a tenth of the
transactions began at a 10 s old snapshot. The clusters changed roles in each run. In sequence, the difference had been 2 to 24%, and so had that between equal runs.

| Commits/s, fresh | 1,612 | 1,635 | 1,606 | 2,040 |
|---|---|---|---|---|
| With old snapshots | 1,507 | 1,565 | 1,500 | 1,902 |

That is 4 to 7% fewer. Of all attempts, 2 to 4% more aborted, and none of the 4,438 aborts at old snapshots lacked a conflict.

## A voter's memory, and coded entries

The harness of `BenchmarkLog`, with one voter and a memory limit of 32 GiB, decided 25,000 records/s on 60 million objects for 40 minutes. The live heap stayed
between 1,110 and 1,402 MiB, of which the generator had 248. The resident peak was 2.58 GiB after one minute and 2.67 GiB at the end. The harness has no
relay caches and no controller.

With three voters on four shared cores, 2 million objects and 8 batches in flight, `BenchmarkLog` decided 52,043, 52,847 and 44,193 records/s with
[coded entries](disk-bytes.md), and alternately 42,776, 48,596 and 56,662 without. Coding and decoding were 6.5% of the CPU. Those cores were the limit, so the rates are no capacity.
