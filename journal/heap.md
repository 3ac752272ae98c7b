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
