# From 12 to 96 storage nodes on one machine

The combined effect of [parallel snapshots](parallel-snapshots.md), [merged entries](merged-entries.md) and the [pushed feed](feed-stream.md), at commit 9714e956.
An idle 32-core machine runs 5 voters, 3 gateways and the storage nodes as processes, with f = 2 and 1 million objects. Each run offers 8,000/s for 15 s with
new data. Three alternating runs, in order. The host withheld about 500 s of CPU from both first runs, 287 and 75 s from the second, and 22 and 3 s from the third.

| Per commit | Nodes | Release 0.4.0 | Now |
|---|---|---|---|
| Server messages | 12 | 11.2, 12.0, 13.0 | 6.4, 7.1, 7.3 |
| | 96 | 27.1, 19.2, 21.4 | 14.6, 9.9, 10.1 |
| The leader's KB | 12 | 2.3, 2.2, 2.2 | 1.9, 1.9, 1.9 |
| | 96 | 7.5, 7.3, 6.3 | 2.4, 1.9, 1.9 |
| Server CPU µs | 12 | 2,122, 2,142, 2,138 | 1,713, 1,681, 1,599 |
| | 96 | 6,218, 3,672, 3,771 | 3,796, 2,754, 2,762 |
| p99 ms | 12 | 84, 84, 21 | 78, 27, 21 |
| | 96 | 84,446, 6,911 and 2,337 failures | 15,313 failures, 74, 67 |

A run with failures was saturated, so its costs include retries. The leader's bytes no longer grow. Messages still grow 1.4 times, and CPU 1.7 times.

## What grows, in the third run

| Messages per commit | 12 nodes | 96 nodes | Remedy |
|---|---|---|---|
| Index builders fetch the bodies of files that moved between partitions | Under 0.2 | 1.9 | Keep a tenant in one partition. They also tokenize those bodies again |
| Registrations | 1.4 | 2.0 | They cannot exceed two. Leases that need no call for each commit |
| Feed frames and subscriptions | 0.3 | 0.9 | They depend on nodes and time, so they fall with the rate |
| Heartbeats | Under 0.2 | 0.6 | The same |

Bytes hardly fell: of 26 KB, whole bundles take 4.8 KB to the relays and 8.6 KB from them, and the listing 6.5 KB.

**Saturation still collapses.** In the first run at 96 nodes, reads per commit rose to 3.3 and aborts to 13%, and only 4,236/s committed. Turns that expire under
load are the likely cause; that was not isolated.

**One client got slower.** On three nodes its p50 rose from 2.8–3.3 to 3.5–3.7 ms at commit a2888cd0, in three alternating runs. A commit now passes
three more goroutines, and the feed and the tail marker changed too. The causes were not separated.

## With stripes, slices and tenants in one partition

At commit daf1d197 no run failed, and the figures grow 1.29 to 1.33 times in messages and 1.35 to 1.39 times in CPU. Followers of a large cluster now get
about every second heartbeat; that was not measured alone. What still grows is registrations, which share a call only while homes are few, and feed frames. One client's p50 is back at 2.5 ms.

## The floor of this design

With rarer heartbeats, `TestSimulatedFleetTraffic` with the same roles and rate gave 7.19 and 9.30 server messages per commit, in one run each: a growth of 1.29 against the 1.25 required.

| Per commit | 12 nodes | 96 nodes |
|---|---|---|
| Frames and demands | 0.36 | 1.11 |
| Registrations | 1.24 | 1.84 |
| Proposals | 0.47 | 0.67 |
| Heartbeats and probes | 0.07 | 0.27 |
| Moved bodies | 0.04 | 0.21 |
| Statistics and pongs | 0.04 | 0.24 |

A longer frame interval was not taken: [40 ms saved 0.1](feed-stream.md), and each further demand makes a transaction wait for a round trip. Frames, heartbeats and statistics depend on
time and not on commits. On 59 machines at 81,000/s, the servers sent 4.3 messages per commit.
