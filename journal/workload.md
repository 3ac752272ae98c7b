# The benchmark's generator

All numbers here come from short probes on a 32-core machine that other builds and tests were using. They compare
options; they are not benchmark results.

## Stable folder sizes

Sources are skewed, so a popular folder loses files quickly. Probe: 2 million objects, the skew for 30,000/s,
5.4 million transactions executed serially on counters alone.

| Destination | Mean size change | Largest | Draws of a folder with under 6 files |
|---|---|---|---|
| Drawn like a source | 33.2 files | 582 | 11.1% |
| The tenant's folder furthest below its loaded size | 0.83 | 402 | 2.0% |
| The same, and a depleted source is replaced by a sibling (chosen) | 0.55 | 120, in a folder of 566 | 0, with 1.5% of the sources replaced |

Equal inflow and outflow on average is a random walk, not stability. I expected feedback on the destination to be
enough. It is not: 95% of a folder's refills come from its own tenant, so a folder with more than half of its tenant's
traffic empties whatever the destinations are. Replacing the source bounds the deficit at a quarter of the folder. The
replacement's move goes into the drawn folder, so that folder is still written at its drawn rate.

## Precise arrivals

Latency counts from the scheduled arrival, so the generator's lateness is in every figure. Probe: an empty operation,
1.5 s per cell, two rounds; median lateness in ms, and process CPU per arrival at 100,000/s.

| Wait | 100/s | 5,000/s | 100,000/s | CPU |
|---|---|---|---|---|
| `time.Sleep` | 0.70, 0.67 | 0.52, 0.57 | 0.18, 0.38 | 10.2, 10.5 µs |
| `nanosleep` for the last 2 ms | 0.27, 0.31 | 0.17, 0.38 | 0.23, 0.93 | 13.1, 13.1 µs |
| Yield first, then `nanosleep` | 0.25, 0.28 | 0.13, 0.18 | 0.11, 0.27 | 9.0, 9.4 µs |
| The same, and spin for the last 0.3 ms of a wait above 0.5 ms (chosen) | 0.09, 0.11 | 0.12, 0.17 | 0.30, 0.22 | 10.7, 9.7 µs |

`nanosleep` alone was worse than `time.Sleep` at a high rate. The likely cause: the worker that was just readied waits
on the blocked thread's run queue until another thread takes it. The last two rows run the same code at 100,000/s, so
their difference there shows the noise. p99 ranged from 0.8 to 29 ms with the machine's load and ranked nothing; the
report has `dispatch_delay_p99_ms` so that a late generator is visible.

## An exact audit in a split run

| Option | Problem |
|---|---|
| All parts write everywhere and exchange their commits | Needs a barrier and a channel between the machines; one lost part spoils the audit |
| One counter per part in each manifest | Manifests grow with N, and file placement stays unchecked |
| Each part owns blocks of folders (chosen) | Conflicts occur only within one process |

The last problem does not change the load: all parts draw the same arrivals and keep their own, so each folder has the
arrivals of an unsplit run. The expected state is a count, a sum of hashes and a revision per folder. Sums commute, so
acknowledgements may arrive in any order, and memory is independent of the run's length. The revision counts
acknowledgements instead of copying the written value, or a lost update would pass.

## Smaller decisions

- **Names never change.** An id in the name makes every destination absent without a read. Real trees repeat names, so
  there the first move adds a tag.
- **The manifest is inside its folder, and folders are leaves.** A listing depends on the first key of each subfolder,
  so nested folders would conflict without sharing a file.
- **Infinite latency is the largest float.** `null` passes `jq '.p99_ms <= 25'`, and Go cannot decode `1e999`.
- **The hot folder is refilled in bulk.** A refill conflicts with the attempt that it overlaps, so one refill per commit
  would limit any store to about half of the serial rate. This is reasoning, not a measurement.
- **Old snapshots prefer unchanged folders.** At 25,000/s on 40,000 folders, the mean folder is a source every 1.6 s, so
  most attempts at a 10 s old snapshot must abort. Commits and aborts are reported separately.

## Generator cost

| Step | Cost |
|---|---|
| Generate a 2 KB note (`BenchmarkAppendNote`) | 3.5 µs: 7 CPU seconds for 2 million |
| Draw, plan and record a transaction (`BenchmarkFolderTransaction`) | 6.5 µs, or 12 µs beside three test runs; 11 allocations |
| Lay out 60 million objects (1.24 million folders) | 0.47 s |
| Build one 30 s epoch's sampling table for them | 0.15 s, done ahead on another goroutine |
