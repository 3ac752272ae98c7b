# The time that a returning node needs

## Problem

On 300 machines, commits stopped for 34 s when all nodes lost power and restarted within 8 s. The goals: commits within 10 s of a
full restart, and a returning node that is caught up in half of its absence.

The runs below used real processes on one machine of 32 cores, 2 million objects of 256 bytes and an offered 8,000 transactions/s.
Other work kept the load average between 37 and 123, so processor time and bytes are more reliable than durations.
**The 34 s were not reproduced.** The slowest full restart took 12.5 s, on a disk that reads over 500 MB/s.

## Cause by phase

Three nodes with 8 processors each, killed after 190 s of load. Seconds on one node, one run each:

| Phase | Cached files | Empty page cache |
|---|---|---|
| Open the certifier and the Raft log | 0.2 | 0.4 |
| Open the blob holder | 0.9 | 2.3 |
| Load the store's directory | 0.04 | 0.2 |
| Scan the change journal and replay 1.2 million commits | 6.4 | 9.2 |
| Beside these: the certifier's replay of 61,000 to 86,000 entries | 2.3 | 1.3 |
| First transaction | 7.7 | 12.5 |

The election and the certifier were never the last to finish. The journal was, for two reasons. The replay behind a
[deferred checkpoint](deferred-checkpoints.md) costs about 18 µs of processor time per commit. And the start read all retained
segments, up to 4 GiB, although the replay needs only the last two or three minutes. A node with little history had a third cost:
it wrote a whole checkpoint before it served.

## Changes to the start

- The journal reads only the segments of the replay. It indexes the older ones, and the backfills, while the node serves. A change
  stream that needs them waits up to 2 s and then gets `unavailable`, never `journal_truncated`. Trims, backfills and range changes
  begin afterwards, because each would take the missing index for a gap.
- No checkpoint is written if the next start could repeat the replay.
- The blob holder and the replica recover concurrently.

| Seconds, in alternating runs | Before | After |
|---|---|---|
| One node with a journal of 3.3 GB and an empty page cache, until it serves | 13.6, 7.7, 8.4 | 4.4, 5.4, 5.4 |
| The MiB that it had read by then | 3,940 to 4,061 | 1,626 to 1,686 |
| Three nodes on a RAM disk, until transactions on 40 tenants have committed | 6.4, 6.7, 5.8 | 5.3, 4.5, 4.5 |
| The same with 3 voters, 2 gateways and 7 storage nodes | 3.0, 3.3, 3.3 | 3.0, 2.9, 2.9 |
| Those 12 nodes on one disk, with an empty page cache and the load running; one run | 6.7 | 4.3 |

The changes were not timed separately. The first accounts for the bytes, and the third hides the holder's 1.1 to 1.7 s. In the last
row the audit passed, and the generator's backlog kept the latency at seconds for another 30 s. The disk filled up at the end of that
run, after both restarts.

## What did not help

| Attempt | Result |
|---|---|
| Replay batches of 64 and 128 MiB on 256 and 512 workers, for cache locality | 22 to 24 s of user time, against 21 to 22 s with 16 MiB on 8 |
| 64 workers on 8 processors, to balance skew and overlap page reads | 6.4, 7.1, 6.5 s against 6.9, 6.4, 6.0 s with an empty page cache. On 2 processors, 10.3 and 14.3 s against 17.4 and 14.1 s. Reverted |
| Write the history, so that the newest checkpoint is usable | Not built: about 1 KB more per commit and node, at all times |
| Serve from the newest pages while a second store rebuilds the history | Not built. It would replay 30 to 90 s of commits instead of 120 to 180 s, and is the next step |

## One node returns

Seconds until the node's lag in `cluster status` was below 2,000 commits and no shard lacked a copy. One run for each figure:

| Cluster | Absence | Voter | Replica |
|---|---|---|---|
| 12 nodes, loopback | Paused for 10 s | 0.9, 0.9 | 2.4 |
| | Killed for 10 s | 4.1, 4.2 | 3.8 |
| 3 nodes, round trip of 2.5 ms | Leader paused for 10 s, one bundle fetch at a time | 1.2, 1.3, 2.2 | 5.3, 4.6, 8.4 |
| | The same, four fetches at a time | 1.5, 1.3, 1.1, 1.3 | 3.5, 2.8, 2.2, 1.9 |
| | Killed for 10 s, one fetch at a time | 8.8 | **12.6** |
| 3 nodes, loopback | Killed for 300 s and 1.7 million commits | 7.3 | 161.7 |
| 3 nodes, round trip of 2.5 ms | Killed for 300 s and 1.9 million commits, reseeding at four times the rate | 8.0 | 104.7 |

A replica that was paused has none of the bundles, and fetched them for 512 commits at a time, in 8 to 32 ms each. Loopback hid
that: it took 2.3 s there.

After a million commits a replica copies its ranges instead. The background limiter stayed near its minimum of 8 MiB/s, and the copy
includes two minutes of history. A replica that the map already counts now gets four times the rate, and moves keep the old one.
The effect on the p99 of other commits was not measured. Keeping the log for longer was rejected by arithmetic: about 4 GB more on
each node for five minutes, which a restart would also have to read. The regression test then showed that backfills take the
gain away when the limiter is the only bottleneck, so they now pause during that copy. The 104.7 s predate this.

**One case misses the goal.** A killed node that holds all keys replays its journal however short its absence was, and it sends no
heartbeat until then. The replay also grows with the rate: by arithmetic, 30,000 commits/s take 8 to 12 s on 8 idle cores.

## Lag in the status

A report is up to half a second old, which is thousands of commits. The leader therefore compares it with its own version at the
report's arrival, and with its current version only for a node that is down. A voter is lagging if it lacks a commit that the leader
applied 5 s ago. A threshold in commits would be wrong at either 10 or 100,000 commits/s.
