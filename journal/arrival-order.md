# Writers are ordered at the leader

Homes, their turns and registrations have since been replaced by [folder leases](folder-leases.md).

**Problem.** On [59 machines](medium-cluster.md) a hop took 10 ms, and transactions failed at only 3,000/s. The cause was no machine, but single folders. A hot folder gets
10 transactions and 10 inbound moves a second, and they ran one after another. An inbound move waited at the folder's home until the holder's commit was applied, and
the next holder waited until the move was applied. That cycle has about 9 round trips, so the folder is saturated once a round trip takes 11 ms. The waiting move also
holds the turn of its own folder, which spreads the queue.

A move need not follow the holder's application. It only has to follow its record in the log.

| Option | Result |
|---|---|
| No order: a move never waits | Measured by accident, when a field was not filled: 15 times the aborts |
| The gateway delays the move by the holder's expected remaining time | Not built. Jitter turns into aborts or idle time |
| The leader refuses an early record, and the gateway proposes it again | Not built. A retry takes 2.5 round trips, which is the time to be saved |
| One proposal with parts that wait separately | Not built. Its reply waits for the slowest part, and a refusal of one part makes the others' outcome unknown |
| **The leader holds a proposal of that one record** | Kept. It replaces the second call to the home, so the messages are the same |

The home returns the holder's ticket. Every proposal lists the tickets of its commits, and the leader remembers the recent ones. It appends a held record directly behind
its predecessor, mostly in the same entry, so the home applies both at once. By estimate the cycle falls to 5.4 round trips. Two commits that await each other are released
at once. The order is advice, and certification does not know of it.

## Gain

Simulation: 3 voters, 3 gateways, 6 storage nodes, 100,000 objects, 2,000/s for 6 s, syncs of 1.05 ms, three seeds. Both later rows also stop a batch from waiting for late homes, and
let a read round wait for its witnesses in proportion to the round trip. The middle row shows that those two change p50 by about 0.1 ms here, since the simulation has no outliers.

| Round trip | Build | Aborts % | p50 ms | p99 ms | p99.9 ms |
|---|---|---|---|---|---|
| 2.1 ms | Waiting at the home | 0.11, 0.18, 0.12 | 18.1 | 34.7, 36.7, 38.0 | 61, 64, 61 |
| | No order | 1.8, 1.8, 2.1 | 18.0 | 36.6, 37.3, 38.6 | 49, 54, 54 |
| | **At the leader** | 0.14, 0.10, 0.10 | 18.0 | 29.9, 30.8, 31.7 | 44, 44, 44 |
| 9 ms | Waiting at the home | 0.52, 0.54, 0.87 | 68 to 71 | 282, 348, 551 | 462, 745, 1,068 |
| | No order | 5.2, 5.2, 7.2 | 69 to 71 | 278, 346, 451 | 488, 712, 672 |
| | **At the leader** | 0.51, 0.51, 0.62 | 69 to 70 | 197, 210, 265 | 302, 445, 496 |

**Cost.** If the holder commits nothing, the move waits for its whole timeout of three batch durations. Before, the end of the turn released it.
