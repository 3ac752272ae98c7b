# A spare bundle holder

**Problem.** At f = 2 a bundle group had three members and a quorum of three. Every slow sync delayed a batch, and a hedge to another group began only after 40 ms.

A bundle group now has one member above its quorum, if the dedicated gateways have a host for each member and any quorum spans as many hosts and zones
as before. Otherwise the quorum would rise to four, which is worse. Existing groups grow by an ordinary repair. The protocol is that of two of three at f = 1.

The simulation of [parallel-snapshots.md](parallel-snapshots.md), in which one sync in 200 takes 20 ms more:

| Holders | p50 ms | p99 ms | KB per commit |
|---|---|---|---|
| Three of three | 18.9, 18.9, 18.8 | 55.6, 53.9, 52.2 | 25.5 to 25.6 |
| Three of four, the fourth [deferred](deferred-syncs.md) (one seed) | 18.8 | 47.9 | 26.8 |
| Three of four, all at once (kept) | 18.4, 18.4, 18.4 | 43.3, 44.1, 44.5 | 26.8 to 27.2 |

Without slow syncs it gains 0.2 ms at p50 and nothing at p99. It costs 1.2 KB per commit and two messages per batch. Groups on dedicated gateways therefore
defer no sync. Clusters without f+2 dedicated gateways are unchanged, since their bundles share groups with chunks, where a fourth copy would cost a third more space.
