# One pushed stream for each node

**Problem.** Each replica long-polled a voter, and each poll tested every commit against its ranges. Each index builder polled a replica of
every shard under its partition, and that poll made the replica poll too. Both costs grew with the node count.

## Design

- A node has one subscription at one relay, with a filter for its replica and one for each index partition that it builds from other nodes' shards.
- The relay routes each decided entry once, through an index of range bounds. It is a state machine without history: a subscription begins at the
  relay's version, and no frame is sent twice.
- A node keeps a window of consecutive frames, at most 32 MiB. A gap, a new relay, a change of ranges and a forced recovery all empty the window.
  A reader below the window uses its old source: the replica `feed.Fetch`, and a builder the change journals. So there is one repair for every fault.
- Only reads renew a subscription. It ends after 4 s or 8 MiB without a renewal, which bounds what a stalled node costs its relay.
- A frame is due at once if a read awaits a version, a commit writes into a folder for which a turn waits, it has 32 commits, or the node holds all
  keys. Otherwise it follows the last one after 20 ms with a commit for the replica, 50 ms with any progress, and 1 s in an idle cluster.
- A silent relay is replaced after 100 ms if a read waits, 120 ms if a turn waits, and otherwise 300 ms. Polls took 50 ms for a read and 1,050 ms
  otherwise, but noticed a closed connection at once.

Rejected on paper: a subscription that names its version. The relay would need the history, a scan beside its index, and acknowledgements.

## Measurements

`TestSimulatedFleetTraffic`: 3 voters, 3 gateways, 36 storage nodes, 300,000 objects, 4,000 commits/s, one run each. Time is simulated, because the
real machine was saturated: there, 56 processes of the old build committed 638 of 4,000/s. Figures are messages per commit, with replies.

| Each row adds one change | Feed | `ReadChanges` | `GetBundles` | `blob.Fetch` | All | p50, p99 ms |
|---|---|---|---|---|---|---|
| Polls | 1.80 | 0.27 | 1.14 | 0.90 | 18.7 | 17.6, 43 |
| Stream; a waiting turn makes all commits prompt for 20 ms | 1.73 | 0.26 | 1.23 | 0.88 | 18.6 | 17.3, 40 |
| Builders read the stream | 1.63 | 0 | 0.07 | 0.89 | 16.6 | 17.0, 33 |
| A waiting turn names its folder (2 s measured instead of 3) | 1.20 | 0 | 0 | 0.72 | 16.1 | 17.0, 32 |

**Wrong guess: pushing halves the messages.** By itself it gained nothing. Most polls were caused by a waiting read or turn, and a demand with its frame
is two messages too. Variants of the third row:

| Policy for turns | Frames | Demands | p99 ms |
|---|---|---|---|
| All commits at once for 20 ms | 1.30, 1.47 | 0.38, 0.33 | 36, 33 |
| The next commit at once | 0.93 | 0.76 | 33 |
| Frames every 5 ms for 100 ms | 1.37 | 0.25 | 36 |
| None; frames every 20, 10 and 5 ms | 0.63, 1.06, 1.98 | 0.40, 0.27, 0.11 | 58, 43, 36 |
| **Named folders**; frames every 40, **20** and 10 ms | 0.60, **0.73**, 1.14 | 0.50, **0.47**, 0.35 | 32, **32**, 33 |

40 ms saves 0.1 messages over 20 ms, and would double the delay of watches.

**A surprise: `GetBundles`.** An idle builder awaited the next version, which did not exist. Its replica took the silence for a failed relay and asked every
voter, and the next commit made the fastest one, the leader, its relay for 3 s. Gateways push no bundles to the leader. So that column is a cost of the
first seconds after an idle period, and not of steady load. Such a wait is no longer a demand, and the leader is asked last.

### After snapshots moved to the gateways

Homes then await fewer versions. Frames every **20**, 10 and 5 ms cost **0.84**, 1.25 and 2.03 messages with their demands. Each had 1.00 reads per commit and a
p99 of 34 to 35 ms, so a shorter interval saves no repeated reads. A full frame of 8 commits instead of 32 changed nothing (0.86).

**Moves across index partitions.** The new partition fetches the body, mostly with a call of its own. A split for balance within a top-level folder now
needs 100,000 objects instead of 10,000. By itself that lowered `blob.Fetch` from 0.74 to 0.18 messages, and all messages from 12.9 to 12.3. A tenant of
up to that size is rebuilt by one node, and larger tenants gain nothing. The same floor for all splits gained as much, but left nodes at 0.57 of the mean load.

Real processes with 5 voters, 3 gateways and 36 storage nodes at 3,000/s, three alternating runs each at a load average of 67 to 113 on 32 cores:

| Per commit | Before | All changes of this entry |
|---|---|---|
| Feed messages | 1.90, 1.91, 1.57 | 0.99, 0.95, 0.95 |
| `ReadChanges` | 0.46, 0.56, 0.55 | At most 0.03 |
| `blob.Fetch` | 1.2 | 0.4 |
| Pongs, which one-way messages cause | 0.03 | 0.13 |
| All server messages | 14.1, 16.3, 14.0 | 11.8, 11.9, 11.2 |
| KB | 26.8, 25.6, 28.4 | 26.9, 27.6, 27.3 |
| Server CPU µs, which varies with the load | 3,089, 3,352, 2,339 | 2,331, 2,441, 2,197 |

Three nodes are unchanged in simulated time: p50 4.98 and 4.99 ms, p99 8.15 and 8.13 ms. Their real runs were too noisy to compare (1,012 to 1,858 µs
before, 1,217 to 1,739 after).

**What still grows.** Simulated at 8,000/s, from 12 to 96 storage nodes, server messages rise from 6.7 to 8.8: the feed from 0.43 to 1.10, registrations from
1.53 to 2.15, heartbeats from 0.06 to 0.38 and `blob.Fetch` from 0.09 to 0.31. Bytes stay at 23.7 KB with the clients' requests. A few `ReadChanges` calls
still carry 0.3 to 0.7 KB per commit, for a reason that was not found.

## Checks

`TestStreamOmitsNoCommitAndConvergesAfterFaults` runs both state machines for 500 seeds with lost, repeated and reordered messages, restarted and changed
relays, skipped entries, changed ranges and small windows. It compares every page with the log.

The model has no bundles to reclaim, and `TestPartition` found what it missed: a replica that had been cut off reread one buffered frame forever, whose
bundle was gone, and never learned that it must copy its ranges. Below the feed floor it now asks a voter.

## Not built

- **Slices.** Frames carry whole bundles, 7.4 KB per commit for three replicas and a builder. To send parts, the record's hash would become the hash of a
  list of slice hashes, one slice for each folder with the bundle's fields in a slice of their own. A frame would carry the matching slices and 32 bytes
  for each other one. The list must name each slice's key range, or a relay could omit a needed one. It saves bytes only for commits that span replica sets,
  so it belongs with finer shards. It was [built with them](bundle-slices.md).
- **Fewer heartbeats.** They cost 0.31 messages per commit above. Followers could get every second one, but the detection of slow links uses those round
  trips, and from 250 members the interval is at its maximum anyway.
