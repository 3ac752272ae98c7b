# Failures at real rates, on separate machines

**Question.** The [failure scenarios](failure-scenarios.md) ran at 800/s, where a stall of 0.4 s leaves 320 transactions waiting. At 30,000/s it leaves 12,000. Does that backlog drain or
collapse, and can a node catch up beside such a load? One machine saturates near 8,000/s with these roles, so it cannot say. The test uses 59 machines at 30,000/s and three at 12,000/s.

**Second question.** Do the three fixes below end the failures at a slow leader, at a restart of all nodes and after a long absence?

**Third question.** Three nodes at 12,000/s make 14 MB/s of history each. Does writing it shorten their restart enough, and what does it cost a disk that also has the log?

## Method

Virtual machines with TLS and objects of 256 bytes: three nodes with 2 million objects, or 5 voters, 6 gateways and 48 storage nodes with 12 million. Faults lasted 10 s, about 20 s apart
in one long run. A slow disk had 50 operations a second. A p99 ratio compares the median second of the fault's last seven with that of the seven before it. Every completed run passed its
audit; one pair was abandoned after a mistake in the driving script. SIGTERM went to all three nodes, but to only three to seven of the 59. No upgrade was run.

## Before the fixes, on busy hosts

The hosts withheld up to 53% of a machine, and R was 1.3 to 4.5 ms. The p99 between faults ranged from 50 ms to seconds, so only large effects show.

| Nodes, offered/s, s | Faults | p50, p99 ms | Failed | Observed |
|---|---|---|---|---|
| 59, 30,000 and 20,000, 15 each | None | 87, 757; 24, 741 | 0 | Starved generators |
| 3, 12,000 and 10,000, 15 each | None | 33, 418; 44, 351 | 0 | A starved follower; later runs used other machines |
| 59, 25,000, 250 | Kill, pause and stutter of each role | 30, 156 | 0 | A stuttering leader and gateway were never marked; p99 1.1 s |
| 59, 25,000, 270 | Isolation, delay, slow disk | 50, 402 | 98 | A delayed leader was marked after 20 s. Slowest at an isolated storage node: 479 ms |
| 59, `peak` 15,000, 110 | Kill, pause | 43, 231 | 6.5% of searches | The slowest, 2.4 s, was on one starved generator |
| 59, 25,000, 145 | Rotation, SIGTERM, restart of all | 29, 8,364 | 19,072 | Commits after 5 s; half of the storage nodes replayed for 3.2 to 6.3 s |
| 59, 25,000, 30 each | `old-snapshots`; `hot-tenant` | 39, 201; 32, 204 | 0 | The tenant's p99 was 472 ms |
| 59, 135,000 for 30 of 60 | `overload` | | The excess | 61,448/s; the earlier p99 after 1 s |
| 59, 500, 15 and 25 | None; `large-bodies` | 18, 52; 22, 95 | 0 | |
| 3, 12,000, 200 | Kill, pause, stutter, restart of all | 69, timeout | 228,077 | Two starved nodes could not hold the rate. Commits 18.9 s after the restart |
| 3, 10,000, 130 | Isolation, delay, slow disk | 110, 2,000 | 0 | Transactions took seconds without a fault too |
| 3, 8,000, 480 | Leader absent for 300 s | 86, timeout | 74,685 | Nearly all failed after its return |

**Earlier faults counted as noise.** Two similar episodes within ten minutes delayed a mark by twice the longer one, so the third real fault waited 20 s. An urgent mark now considers the last
minute, and ignores the longest episode. An absolute threshold for immediate marks was rejected: starved hosts reported pauses of 21 to 33%, and a real stutter 20 to 31% at its mark.

**A replica that copied its shards counted as caught up.** It discards its store and skips to the current version, so its lag was 0. It got a third of the folders, read them from its peers
without turns, and refused the excess for two minutes. It now counts as catching up until it holds every shard that lists it. That probably explains the slow return
[on one machine](failure-scenarios.md) too. The status also said that nothing was being repaired, and advised to add nodes.

**Deferred checkpoints saved a storage node about 2 MB/s, and made it replay two to three minutes.** History that grows slowly is now written, at most two segments for each new one. A higher
size threshold was rejected, since a saturated node would then write its first gigabyte. The limit was first 5 MiB/s.

## After them, on quiet hosts

Steal was at most 4%, and R 1.5 to 1.8 ms. The hosts and other parts of the build differ too, so only the times to a mark and of the replay are evidence for one fix by itself.
[The manual](../docs/failures.md) has the figures for each fault.

| Nodes, offered/s, s | Faults | p50, p99 ms | Failed | Observed |
|---|---|---|---|---|
| 59, 30,000, 330 | Kill, pause, stutter, rotation, SIGTERM, restart of all | 23, 7,430 | 48,386, all at the restart | Every mark within about 3 s. Storage nodes replayed for 0.6 to 4.0 s, median 1.6 |
| 59, 30,000, 400 | Isolation, delay, slow disk, a storage node absent for 300 s, a gateway destroyed | 22, 63 | 0 | The delayed leader handed over in 2 s. The destroyed bundle holder cost 177 ms |
| 58, 25,000, 20 | `old-snapshots` | 23, 39 | 0 | 49,811 old commits, 24 aborts, none without a conflict |
| 58, 30,000, 20 | `hot-tenant` | 22, 43 | 0 | The tenant's p99: 66 ms in its first 3 s, then 68 |
| 58, 500, 15 and 20 | None; `large-bodies` | 13, 20; 15, 91 | 0 | 2,249 and 2,271 log bytes per commit |
| 3, 12,000, 290 | Kill, pause, stutter, rotation, SIGTERM, restart of all | 30, timeout | 129,261, all at the restart | Replays of 12 to 15 s |
| 3, 51,000 for 30 of 55 | `overload` | | The excess | 24,508/s; the earlier p99 after 1 s, but up to 350 ms in the next seven |
| 3, 12,000, 450 | Leader absent for 300 s | 26, 117 | 0 | Slowest: 954 ms at the kill, 557 after the return. Three of six shards copied in 140 s |

## The limit for written history

Two clusters of three nodes at 12,000/s ran at once, and then exchanged the builds. All nodes were killed after 175 s. Steal reached 14 to 34%, which hides a small cost in latency.

| Limit | s without commits | Failed | Disk KB per commit | Median second's p99 before, ms |
|---|---|---|---|---|
| 5 MiB/s | 14.2, 13.2 | 141,956, 117,816 | 8.2, 8.7 | 104, 281 |
| **16 MiB/s** | 8.3, 5.2 | 69,101, 30,822 | 11.4, 12.2 | 97, 71 |

The manual's other figures for three nodes have the lower limit.

## Open

- A restart of all nodes leaves a backlog that drains more slowly than its 10 s deadline passes.
- A restarted voter replays its conflict window, up to 1.4 million commits at 30,000/s, in 7 to 12 s. On 59 nodes that now outlasts the storage nodes' replay.
- A silent leader stops commits for about 0.4 s, but the slowest transaction takes 1.2 to 1.7 s. The guess is the queues of the busiest folders; the simulation at 600/s gives 0.5 to 0.7 s.
- On three nodes, a traced garbage collection marked for 390 ms, and one runs every 5.5 s. With one node down, single seconds had a p99 of 200 to 700 ms.
  **Wrong guess:** stalled syncs. Of 106,000 log syncs, 11 took over 33 ms, and none over 131.
- One transaction took 1.5 s, 3 s after a gateway was cut off, and two seconds without a fault had 1.3 and 1.8 s. None was traced.
- `cluster status` takes about 2 s longer just after a node falls silent.
