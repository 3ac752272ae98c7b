# Why a hop takes 10 ms on 59 machines

**Question.** [Earlier runs](medium-cluster.md) had an idle round trip under 3 ms, and 7 to 14 ms under load on machines that were 20% busy. Is that the cost of waking an idle
virtual core, of the packets, or a queue inside Quire? The answer decides whether to remove round trips, packets or CPU next, and one machine has neither the tunnels nor the hosts.
The test compares bare TCP beside the load with Quire's own stages, with and without idle-priority loops that keep every core awake.

One cluster of build 3d879198 with 6 million objects, R 1.7 to 2.1 ms, one run of 15 s each. Every audit passed.

| Offered/s | Cores | p50 ms | p99 ms | Bare TCP to gateways: p50, p99 | To storage nodes | Highest steal |
|---|---|---|---|---|---|---|
| 2,000, 10 s | May sleep | 21 | 43 | 1.6, 22 | 1.4, 4.3 | 39% |
| 15,000 | May sleep | 27 | 83 | 2.6, 16 | 1.4, 3.9 | 40% |
| 15,000 | Kept awake | 54 | 136 | 3.8, 18 | 1.8, 14 | 13% |
| 30,000 | May sleep | 40 | 153 | 2.8, 17 | 1.4, 5.8 | 46% |
| 30,000 | Kept awake | 79 | 817 | 4.1, 32 | 4.8, 21 | 17% |

**The guess was wrong:** awake cores doubled the latency. What matters is that machines differ. At 60,000/s, steal ranged from 0 to 53% among the storage nodes, and the
median one was half idle while five were saturated: two by steal, three by [index work](neighbors.md). That led to [home penalties](home-penalties.md).

## The same layout on quiet hosts

Build 225d2bc2, 12 million objects, R 1.4 to 1.7 ms, steal mostly under 8%. One run of 8 to 20 s each; every audit passed. The hosts, not the build, explain most of the
difference from the first table.

| Offered/s | Commits/s | p50 ms | p99 ms | Failed | Packets per commit |
|---|---|---|---|---|---|
| 5,000 | 4,985 | 15 | 27 | 0 | 25.6 |
| 30,000 | 29,803 | 23 | 50 | 0 | 8.5 |
| 30,000, with half the spacing of batches and no log fan-out | 29,911 | 20 | 45 | 0 | 10.1 |
| 45,000 | 44,697 | 26 | 72 | 0 | 7.1 |
| 60,000 | 59,281 | 30 | 318 | 0 | 6.6 |
| 75,000 | 74,174 | 42 | 476 | 0 | 6.2 |
| 100,000 | 81,030 | 1,384 | 3,658 | 1,119 | 5.7 |
| `peak` 15,000 | 14,894 | 32 | 79 | 10% of searches | 24.5 |
| `peak` 25,000 | 24,754 | 51 | 269 | 15% of searches | 15.9 |

At 81,000/s the storage nodes were 70% busy, and their turn slots refused the excess. The shorter spacing was not kept: it costs 7% more CPU and a fifth more packets.

**Why the latency limit stays out of reach.** The mean at 30,000/s is six round trips of about 2.3 ms, two syncs, and about 7 ms of waiting for rounds, batches and turns. The p99 is twice
the p50 at every unsaturated rate, because over 1% of the transactions wait for one predecessor in their folder. So 25 ms needs a p50 of 12, which is four round trips.

| Way to remove a round trip | Why it is not built |
|---|---|
| Clients ask the voters for the snapshot | It helps only while clients are few, and moves a safety check into them |
| Holders confirm to the leader | The absence check takes the same round trip, so only the sync is saved |
| Turns at the leader, a filter of all keys in place of that check, and voters as holders | It would work, but replaces most of the commit path, and a wrong filter would overwrite a file |
| The log commits while the bundle is stored | A committed record could lack its bundle, so every outcome would become revocable |
