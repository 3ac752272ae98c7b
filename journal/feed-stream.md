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

## Checks

`TestStreamOmitsNoCommitAndConvergesAfterFaults` runs both state machines for 500 seeds with lost, repeated and reordered messages, restarted and changed
relays, skipped entries, changed ranges and small windows. It compares every page with the log.

The model has no bundles to reclaim, and `TestPartition` found what it missed: a replica that had been cut off reread one buffered frame forever, whose
bundle was gone, and never learned that it must copy its ranges. Below the feed floor it now asks a voter.

## Not built

- **Slices.** Frames carry whole bundles, 7.4 KB per commit for three replicas and a builder. To send parts, the record's hash would become the hash of a
  list of slice hashes, one slice for each folder with the bundle's fields in a slice of their own. A frame would carry the matching slices and 32 bytes
  for each other one. The list must name each slice's key range, or a relay could omit a needed one. It saves bytes only for commits that span replica sets,
  so it belongs with finer shards.
- **Fewer heartbeats.** They cost 0.31 messages per commit above. Followers could get every second one, but the detection of slow links uses those round
  trips, and from 250 members the interval is at its maximum anyway.
