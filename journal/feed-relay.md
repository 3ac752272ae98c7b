# Bundles travel with the feed

A replica needs the bundle of each commit in its ranges. A batch of 10 commits has about 25 such replicas, so pushing to each cost
2.7 messages per commit, the largest item on [medium](home-replica.md). Delaying pushes by 5 or 10 ms to share packets helped little.

Each replica already polls one follower for the feed. The gateway now pushes a batch's bundles to the followers, four messages at most,
and a follower attaches them to its pages. The replica checks each hash and fetches what is missing, so the relay is only a cache.

Three alternating pairs of 8 s on medium at 25,000/s:

| | p50 ms | p99 ms | Packets per commit | KB per commit |
|---|---|---|---|---|
| Delayed pushes to replicas | 42.8, 33.6, 48.8 | 233, 105, 240 | 11.4–11.8 | 24.1–25.6 |
| Relay | 30.6, 28.0, 41.7 | 109, 86, 168 | 10.8–11.1 | 28.7–29.3 |

The relay sends more bytes, and is faster in every pair. The delayed send was removed from the transport. After these runs the feed moved
to the bundle lane, because bundles hold inline bodies and those must stay off the connections of proposals.

The first relay had the 16 MiB cache of any holder, about one second of traffic, and attached 512 KiB to a page. A replica that fell further
behind had to fetch from the holders. One run of 3 minutes at 17,000/s had an apply lag p99 of 11.5 s and 18,101 failures. With up to 256 MiB and
4 MiB the next had 0.34 s and none. That is one run each, the first began during an index rebuild, and the shards had moved, so the cause is not proven.

With only a byte limit, the larger cache filled with useless batches at any rate. `TestSteadyChurnLevelsOff` caught that: 374 MB of heap against 102 MB.
Batches above the first 16 MiB now expire after 15 s.

Four followers send about 7 KB per commit together. At 100,000/s that is 175 MB/s each, and another tier of relays is then needed.
