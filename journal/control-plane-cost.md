# The control plane's cost does not grow with a failure or with its observers

**Problem.** With one zone of 300 nodes down, almost nothing committed and the status did not answer. Each status call ran its own assessment, which
intersected every down node's ranges with all shards, and 13 calls arrived each second. One line removed that. The question was what else is of its kind.

**Method.** `BenchmarkFleet` (package `placement`) runs the real planner on a synthetic cluster through a zone's loss, repair and return. At 1,000 nodes and a billion objects it has
162,540 stripes, 3,780 shards, 4,288 blob groups, 1,890 index partitions and a map of 4.3 MB. In the repair phases, each joining node reports a journal gap.
The machine was shared, at a load of 20 before and of 110 after, so times vary by 2 to 3 times and understate the gains. Allocated bytes do not vary. One run each.

| Computation: ms, MB allocated | 300 nodes, before | After | 1,000 nodes, before | After |
|---|---|---|---|---|
| Assessment, healthy | 2, 1.7 | 5, 1.7 | 17, 6 | 34, 6 |
| Zone down | **1,848, 465** | 5, 1.5 | **20,279, 5,285** | 28, 5 |
| In the repair, even with the one line | **1,105, 465** | 16, 3.8 | **17,501, 5,285** | 89, 13 |
| While data moves back | **262, 285** | 7, 2.0 | **4,508, 4,037** | 24, 7 |
| Plan, healthy | 11, 6.6 | 7, 3.2 | 55, 23 | 36, 11 |
| At the start of the repair | 20, 8.4 | 7, 2.9 | 207, 45 | 37, 10 |
| At the return | 35, 6.5 | 8, 3.3 | 336, 22 | 32, 11 |
| While data moves back | 16, 6.7 | 14, 3.1 | 160, 23 | 54, 11 |
| Validation of a map | 9, 4.4 | 1, 0.8 | 42, 15 | 5, 2.8 |
| Difference of two maps | 4, 4.9 | 1, 0.4 | 15, 17 | 7, 1.4 |
| The collector's count of scans, once in a cycle | **1,027, 582** | 416, 163 | **16,159, 7,172** | 2,564, 775 |

These were linear already. At 1,000 nodes: the feed floor 9 ms, the cache of held shards 3 ms, a node's adoption of a map 3 ms without its write,
one heartbeat 10 µs, the verdict on slow nodes 1 ms (`BenchmarkTracker`), a client's shard locations 6 to 8 ms (`BenchmarkPackLocations`), and the statistics 4 ms (`BenchmarkBuildResponse`).
Discovery lists the nodes of the local map, and `/readyz` takes a shared snapshot. Neither uses the assessment, so my first guess about them was wrong.

**The second wall was as high as the first, and 60 s behind it.** To count the hosts of a journal, the assessment intersected all journal gaps with every node's ranges.
Any large repair or bulk load has such gaps.

| Change | Its gain |
|---|---|
| Journal gaps are first compared with their own shard's replicas, and only the rest with all nodes | Rows 3 and 4 |
| `CoverageCounter` merges in a tree | The last row. It is still the costliest computation on the leader, and has no budget |
| A pass ranks all nodes for at most 256 sets of a kind, from a rotating start. Spare groups know their best spread, and no longer search in each pass | The plan's times |
| A planned map shares its stripe segments, and validation reuses the decoded stripes | The plan's bytes, validation, difference |
| The leader's 50 ms poll looks up builders and required members in a table | By reading, it scanned 6,000 elements for half of all nodes |
| Commits check the node majority without the heartbeats' mutex, and work on reported ranges left it | Not measured under contention |
| A voter keeps the maps that absent members have, and sends at most 32 MB/s of whole maps | By reading, a zone that had missed 17 maps asked for 333 whole ones within one timeout of 2 s |

## Sharing the status

| Option | Result |
|---|---|
| Cache it for a second, and invalidate by the map epoch | Rejected. `healthy` would outlive a node that the caller has just stopped, and operators act on it |
| `pacing.Queue`, one run at a time | Rejected. A lone caller never waits, so one loop takes a whole core. A paused node costs two probe timeouts |
| **Each caller joins the next run; runs are 100 to 200 ms apart, and may overlap while they wait for probes** | Chosen. Every answer is newer than its request, with no invalidation |

The entry node shares its call in the same way, which bounds the leader's sent bytes. A run ends with its last caller. Plans and assessments each run one at a time, in at most a fifth of a core.
My first spacing was 1 ms for each member: the simulation of 26 nodes counted 604 assessments in 16 s, so it now has a floor.

Calling 1,000 nodes took 1.25 s by its own pacing. Above 32 members, a heartbeat of the last 1.25 intervals therefore replaces the call, and such a status may be that stale.
Removals and upgrades still call every node. The status waits 600 ms for a probe, so the waits sum to 900 ms.

## A voter subtracts its own delay

A timer ticks every 100 ms, and lateness above 100 ms is the voter's own delay. So is the time in which a follower hears no majority; otherwise a voter of a returned zone
would take over with every other node past the repair delay.

Simply subtracting it would let a leader that was paused for an hour commit on hour-old heartbeats. So **up** still needs a report within 2 s of real time, **down** needs 2 s without the own delay,
and a member between is **undecided**. The planner waits while there is one, routing keeps it, the status calls it, and it never counts toward the node majority.

**What remains.** Each node rewrites the whole map for each change, which limits a cluster of 1,000 nodes to one change in 2 s.
