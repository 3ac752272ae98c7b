# The Go heap

**Problem.** The leader marked for 30 to 130 ms every one or two seconds. That is 3 to 5% of the time, so it decides p99.

At 20,000/s with a million objects the leader allocated 47 KB in 127 objects per commit, and 41% of the bytes were
three copies of each listing. Its live heap was 1 GB in only 580,000 objects, but a cycle took about 250 ms of CPU, mostly
in `findObject` and other loads of span metadata. So marking is slow through cache misses, not through one large structure.
By object count, the path index had about 45% of the heap and the feed's parsed entries 16%.

## Method

The machine had a load of 50 to 70 on 32 cores from other work, and runs in sequence differed by 2x. So the variants ran
**at the same time**, as three clusters of three nodes on tmpfs with 500,000 objects, three times each. That shares the
noise, but the latencies are those of a saturated machine.

## Changes

| Change | Before | After |
|---|---|---|
| The target rises from 100% to at most 400%, toward one cycle in 10 s. Leader's cycles and marking time in 51 s at 10,000/s | 21, 1,063 ms | 10, 582 ms |
| The same: p99 in ms | 2,931, 311, 127 | 3,832, 159, 82 |
| The same: server CPU in µs per commit | 468, 456, 499 | 496, 454, 492 |

The garbage stays within a sixteenth of the memory limit, so a small storage node keeps 100%. A larger fixed ballast was
not built: 200 nodes on one machine would each fill theirs. At 6,000/s the generator used 10% more CPU with the higher
target, and at 10,000/s the same.

Listings are now packed while the replica scans its page, which removes two of the three copies.

## What failed

**Huge pages for the heap** (the commit "Ask for huge pages for the Go heap", reverted). The runtime has no setting that
requests them, so the process allocated an untouched region at its start, advised it and freed it. At 6,000/s that took 537,
573 and 604 µs per commit against 550, 595 and 620, and nearly removed the page faults. **Wrong guess:** that the region stays
untouched. In 3 of 360 starts under CPU contention all 8 GiB became resident, presumably because the runtime zeroes an allocation whole
if its first page was used before. Without the change, none of 360 starts exceeded 13 MB. Setting the system's
`transparent_hugepage/enabled` to `always` should give the same 3% without code; that was not run.

**Profile-guided optimization.** A server built with `-pgo` and the merged profiles of three nodes took 509, 478 and 513 µs
per commit at 10,000/s, against 496, 454 and 492 without. The profile is flat and its cost is in cache misses and the kernel, which
inlining does not reach. The build also took 5 minutes of CPU. No profile is committed.

## Requests marked the heap

**Problem.** At 28,000/s with 2 million objects, most seconds had a p99 of 16 to 20 ms, and whole runs 59 to 104. The p99 of each second, beside each node's count of
collections, showed two causes. All runs used an otherwise idle 32-core virtual machine, whose host sometimes withheld CPU.

| Change, in order | p99 ms of the seconds in which the leader collected | Of the run |
|---|---|---|
| None | 84, 136; every second one without a collection had 50 to 75 | 59, 104 |
| The generator's workers drop their listings. It had marked 350 to 850 MB every 2 s | 56 to 86; 30 to 77 once the heap had stopped growing | 48, 54 |
| A ballast that counts as marking work, as stacks | 22 to 45; 82 to 97 while the heap grew | |
| Also, a cycle starts 0.6 s before the target | 16 to 40; 127 while it grew | 54, 30, with both kinds of cycle |

**Wrong guess:** that marking merely took a quarter of the processors. `gctrace` showed over half of it in assists. A goroutine's first allocation in a cycle costs
64 KiB of scanning, unless background workers have left credit. That is 1 ms in this heap, and 400 requests in flight owe all of its 25 MB. So every request stopped, however early
the cycle began. The runtime credits scanned bytes and not time, so a ballast with one pointer at the end of each 128 KiB pays those debts for nothing. On six cores, the assists of a cycle fell from 146 to 339 ms of CPU to 12 to 49.

**Not kept: the ballast as stacks.** Roots are scanned first, so their credit comes sooner: assists took 35 to 65 ms, against 75 to 95 for the heap ballast in a later run. But the runtime
sizes new stacks by the mean of the scanned ones, and every goroutine then started with 4 MiB. Only a test showed that. A global array would also have applied to the CLI.

**Huge pages, again.** The worst seconds were those in which the heap first grew. Goroutine stacks are never zeroed, so the region of the failed attempt above is now borrowed as stacks.
Its gain was not timed alone. The limit of 400% is gone, and a large live heap may have three times as much garbage: on three machines with 32 GiB, a cycle of 390 ms had run every 5.5 s.

**Not built:** pools for a commit's buffers. The leader allocates 43 KB per commit at 500 sites, and the safe ones total 6 KB.

### Result

Three alternating runs with 768 clients and 2 million objects. The host withheld CPU from the first of each series.

| Build | Commits/s | p99 ms | Server CPU µs |
|---|---|---|---|
| 33ecdb1f, with these changes and [shorter waits](primary-gateway.md#shorter-waits-again) | 33,579, 43,880, 44,546 | 55, 36, 34 | 486, 422, 425 |
| 2259992, the first baseline, with its own generator | 14,451, 18,216, 18,771 | 255, 163, 156 | 1,381, 1,209, 1,160 |
| PostgreSQL, 128 clients | 18,001, 19,243, 17,640 | 14, 13, 14 | 863, 863, 917 |
| f424fbf, on another machine of that kind | 28,458, 32,915, 33,074 | 74, 66, 68 | 679, 626, 626 |

The first loaded step of those runs, 8 s at 20,000/s, had a p99 of 661, 25 and 37 ms, worse than the 30,000/s after it. So a growing heap probably still costs something.

| Run of 3 minutes | Seconds of CPU that the host withheld | p50, p99 ms | Failed |
|---|---|---|---|
| 30,000/s, before the larger garbage of large heaps | 895 | 3,484, timeout | 547,458 |
| 30,000/s, after the machine's memory had been touched once | 11 | 8.2, 22.2 | 0 |
| 26,000/s there, with a retention on every tenant | 340 | 15.7, 3,244 | 0 |

The last run cannot separate the retention from its host. On these hosts 30,000/s is two thirds to nine tenths of the closed-loop rate, so a little steal starts a backlog.
Pairs of 8 s on baf29123, without and with retentions, committed 28,558 and 28,432, 39,307 and 33,794, and 38,848 and 36,136/s.
