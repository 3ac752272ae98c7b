# Copying the current state first

**Problem.** A repair exported every kept version key by key. The source followed the history chain of each page, and so decoded a stored block once for every page with a record in it.
The target then walked its own chain for each page, which grew during the transfer. Measured on 0.6.0, a repair beside a pin of 6 minutes took 544 s for 2.4 GB.

**Design.** From cluster version 7 an import has three stages, and runs for all sources of a batch at once.

1. The values at the version of the import, four stripes at a time. The range is then *current*, and serves reads from that version.
2. The old values above the source's floors, so below the read window only in pinned ranges. The source reads each history segment once, in storage order. The target appends them to its chains without loading a page.
3. The retained rows. Only then is the range *held*.

Being current is only in memory. Reports, probes, checkpoints and the collector's scans all depend on being held, so an incomplete replica is no durable copy, no source and no scan
without a change to any of those rules. Its older reads get `unavailable`. The source's lease proves that one process has held the ranges with the same floors throughout.

| Option | Verdict |
|---|---|
| Skip the old values of the read window, and wait until it has passed | Rejected. The copy would not count for two minutes, which is longer than copying them takes |
| Skip them, and count the copy at once | Rejected. Moves could then end a snapshot before its limit, and a pin may still be set anywhere in the window |
| Store the incomplete state, and resume it | Not built. A restart or the loss of a source repeats that source's part of the batch, at most 64 stripes. Two of the rules above would need a new state on disk |
| Import at the oldest floor, and replay the journal | Rejected. It needs a journal as old as the pin, and works only for an empty replica |

**Costs and limits.** Each batch scans all history of its sources, also for one stripe; those bytes count a sixteenth toward the rate. The scan may meet the records of a range that its source dropped and
imported again. They repeat true values, unless that source was wrong at the time. The export in key order remains for sources of 0.6.0, [those with a damaged segment](bugs/bug-staged-import-reads-unrelated-damage.md), the collector and rewinds.
The volume of a repair is unchanged, so [H20](bugs/bug-H20-slow-repair.md) stays open in that respect.

**Measured**, one run each unless stated, with three processes, 500,000 objects and 4,000 transactions/s offered, on a machine with a load average of 80 to 140 on 32 cores. The runs are a third of the
target's size: 400,000 commits, with a read window of 20 s. "Before" is the same build with this and the [replay](journal-catch-up.md) switched off.

| Case | Before | After |
|---|---|---|
| An emptied node beside a pin of 400,000 commits: healthy after | 145 s | 30 s, of which 16 s were the transfer and the rest the checkpoint |
| Imported; CPU of the new node | 941 MB; 135 s | 756 MB; 22 s |
| Commits/s meanwhile | 3,834 | 2,622, unexplained. The shared disk was saturated |
| A reseeding without a pin: healthy after; imported | 13.5 s; 183 MB | 8.5 s; 171 MB |

A second run of the new build beside a pin, at a load average of 170 with 200 runnable threads, took 71 s, and only 695 commits/s passed. Each process got about half a core.
So the import's effect on commits needs a run on quiet machines.

Extrapolated to a pin of 1.4 million commits, the transfer alone would take about 55 s on this busy machine, so the target of 60 s is not shown.
