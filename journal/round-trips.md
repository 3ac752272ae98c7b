# Sequential round trips on separate machines

Turns, batch intervals and the choice of gateway have since [changed](home-replica.md).

**Problem.** With voters, gateways and replicas on different machines, one attempt of the folder transaction took ten
sequential round trips:

| # | Hop | Now |
|---|---|---|
| 1 | Client to gateway (read) | |
| 2 | Gateway to leader (snapshot) | |
| 3 | Leader to followers (read round) | In parallel with 2 |
| 4 | Gateway to replica | In parallel with 2 |
| 5 | Replica to voter ("complete through V?") | Gone |
| 6 | Client to gateway (commit) | |
| 7 | Gateway to replicas (resolve the moves) | Sources from hop 4; destinations in parallel with 8 |
| 8 | Gateway to blob group | |
| 9 | Gateway to leader | |
| 10 | Leader to followers | |

Hop 5 was also a scaling fault: the version moves 25,000 times a second, so every replica would poll a voter for
nearly every read.

## Changes

1. **Followers as witnesses (hop 3).** The gateway asks the leader for its position and, at the same time, f followers
   for their term. A majority in the leader's term after the request began proves what the leader's heartbeat round
   proves. A leader lease would also remove the hop, but safety may not depend on a clock.
2. **Reading at an equivalent version (hop 5).** The leader attaches hashes of the folders written by each log entry to
   the versions that it reports. The gateway reads a folder at the version of its last write, which the replica has
   already. Per-shard versions were the first idea; they depend on the map epoch, and with few shards every shard is
   always fresh.
3. **Speculative reads (hop 4).** The gateway reads at the last version that it heard of while the snapshot is on its
   way, and reads again only if the summary shows a write to that folder in between.

## Measurement

5 voters (4 cores), 2 gateways (8 cores), 12 storage nodes (1 core), TLS, 500,000 objects of 256 bytes, Pebble store.
One round trip through the machines' tunnels took about 4 ms and a sync 2 to 3 ms. One run each, the three changes
together; the stage means say which change did what.

| | Before | After |
|---|---|---|
| One client, p50 | 40.0 ms | 31.9 ms |
| 2,000/s, p50 | 69 ms | 55 ms |
| Snapshot stage beyond the read (changes 1 and 3) | 9.5 ms | 1.3 ms |
| Leader's read round (change 1) | 4.5 ms | 0.1 ms |
| Read stage (change 2) | 10.9 ms | 6.8 ms |
| Reads that waited for the feed on one storage node (change 2) | 1,331 | 20 |

## Hop 7

The gateway keeps the listing that it served with the transaction's [turn](hot-folders.md), for as long as the turn lasts. The
replica sends it with each descriptor's tail (the chunk references, or an inline body, of up to 128 bytes), which the client
does not get. A commit at that snapshot takes its sources from there, so no descriptor comes from a client.

The destinations are taken to be absent, and are read while the bundle is stored. The earlier objection was that a failed or
slow check would hold up a batch. Instead the batch proposes an empty record in that position; a slow commit joins a later
batch, and a failed one returns `already_exists` and leaves an unused bundle.

In the simulation with a round trip of 4.2 ms, one client's p50 fell from 36.7 to 33.2 ms (one run), and p50 at 1,500/s from
37.5–37.7 to 33.1–33.4 ms (three seeds). It was not timed on separate machines. Seven round trips remain without a turn
(`Begin`, a shared folder, an expired turn) and for a source outside the listing or with a longer tail. A gateway that holds
the shard itself keeps no listing.
