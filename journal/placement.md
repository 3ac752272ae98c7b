# Placement and repair

## Problem

The data packages copied and dropped what the map assigned, but nothing changed the map after `cluster init`. A
replaced node kept its predecessor's vote and got none of its data.

## Design

`placement.PlanNextMap` is a pure function of the map and the nodes' reports, and runs once a second on the leader.
Every move is in the map (joining nodes, leaving nodes, start epoch), so a new leader continues it.

| Question | Choice | Rejected |
|---|---|---|
| Who leaves at the end of a move | Recorded at its start | Choosing at the end needs no field, but then the projected loads are unknown and a balance move can undo itself |
| How a voter leaves | It keeps `is_voter`, with `is_leaving_voter`, until Raft has dropped it | Clearing the flag at once stops the heartbeats to a draining leader, which then refuses commits for lack of a majority |
| How a write quorum rises | A move without joining nodes stops the writes until every member has compared | Raising it in place leaves older writes on the old quorum |
| Writes during a zone outage with f+1 = copies | Spare groups that avoid each zone exist beforehand, and writers use them last | Adding groups on demand stalls writes for the 2 s of detection plus a pass. Those groups are spread evenly afterward, so each outage would add more |
| Bundle batches from 20 nodes on | Own groups on the commit gateways, with storage groups as the fallback | Random storage groups put a loaded one-core node on every commit's path. **Not measured**: the cost is a second sync stream on the voters' disks |
| Bound on blob groups | Every rule that adds groups has a cap by node count. In a small cluster a duplicate group moves to a missing combination | Deleting groups: references name them, so only empty ones could go, and a group that took writes is never empty |
| Surplus blob groups | Seal them under a new epoch, and remove each once all members report it empty. See below | Removing only groups that are empty already: writers choose groups at random, so an open one never is. Copying the chunks to another group: every descriptor, in every retained version, would need a rewrite |
| Split limits | Relative to a node's share, within fixed bounds | A fixed 64 MiB gives 60 million descriptors of 200 bytes about 190 shards, for 300 nodes |
| Load split key | The median of earlier samples, only if it also divides the newest | The plain median would split an append-only range in every interval and never spread its load |

## Simulated time to full redundancy

`go test ./internal/testing/healtest -v`, one run. The network takes about 1 ms, disks take no time and there is little data, so
these are the protocol's delays without the copying. The repair delay is 8 s.

| Event | Time |
|---|---|
| 1 of 3 replaced at its address (12 times) | 1.1 to 3.5 s |
| 2 of 5 replaced (5 times) | 0.8 to 2.4 s |
| 4 of 9 replaced at once, 126 groups | 10.8 s; 1.9 s if the survivors had already repaired the data |
| 10 of 30 (a zone) destroyed, with the leader | 9.2 s after commits resumed, which includes the repair delay; the longest interval without a commit was 2.1 s |
| 14 of 30 return after 9.5 s | 0.3 to 0.5 s |
| Growth 1 to 3, 3 to 5, 5 to 9, until f has risen | 2.1 s, 3.0 s, 3.0 s |
| Drain of the leader | 2.8 to 3.0 s |
| Slowest put and get during a rolling restart of 3, 5 and 12 nodes; during drains | 46 ms; 221 ms |

## Cost of a pass

`go test ./internal/cluster/placement -run '^$' -bench PlanNextMap`, on a busy machine: 300 nodes, 5,906 shards, 447 groups and
2,050 index partitions.

| Version | Stable | A zone has failed |
|---|---|---|
| First | 23 to 30 ms | 56 to 75 ms |
| Reports summed by shard, and no search for a target when all are busy | 20 ms | 37 ms |

The rest is spread over cloning the map, comparing it by marshaling, and building the sets. That map has 425 KB with
short keys. At first every change put all of it into the log, ahead of the commits, and every node fetched all of it: 128 MB
from the voters for one moved shard. The log and the heartbeats now carry differences, under 64 bytes for that move. A
byte-level patch against the marshaled base would have been shorter code, but stored log entries would then depend on
how a release marshals. Every node still stores and indexes the whole map, so the planner spaces its changes to
100 MB/s in total.

## What the tests found

- The model test (3,600 random runs after the fixes) found that a write quorum fell while a member was dead but not yet
  seen as down. No data was lost, but the group then needed two sources and had one. A quorum now falls only after
  every member has confirmed its copy.
- It also found that a replacement inherited the roles of the wrong node: `a, s = s[i], slices.Delete(s, i, i+1)`
  indexes after the call.
- 30 rounds of outages left 24 groups on 5 nodes, because each missing combination got a new group. Moving duplicates
  keeps it at or below 20.
- With one balance move per source and pass, 270 GB that appeared on three nodes did not settle in 2,000 passes. A
  source now starts several. The benchmark grows its data step by step, so the original case was not run again.
- 60 operations/s moved shards on 12 nodes. The load floor went from 100 to 500, an empty shard's weight from 0.1 to
  0.25, and the gain factor from 1.2 to 1.5, all in one change.
- Three voters, one emptied and another restarted, waited for ever, because the old id could never answer. A voter
  whose id is retired, or whose address answers with another data directory, now counts as an answer with an empty
  log. That is the oldest possible image, which the recovery rule already allows for a minority. The price: one emptied
  voter plus one old image, which is beyond f = 1, no longer stops for an operator.
- A forced recovery elected nobody in 3 of 20 runs. The forced voter was 1,000 terms ahead and ignored pre-votes for
  closed terms, and the other voter, with the longer log, never learned that term. It now rejects them with its term.
  Without either of these two fixes, its test fails in 3 of 3 runs.

## Retiring blob groups

The map was suspected to grow with every replacement. It does not: in the model, 30 rounds of outages and replacements
stay within twice the target count. But a cluster kept the groups of its largest size and of its outages for good, and
each group costs its members a comparison every two minutes. In the model, shrinking from 5 to 3 nodes now leaves 2 of
10 groups, and from 7 to 5 nodes 11 of 35, once their items are collected.

Which groups are sealed follows from their ids alone, so no pass undoes another. Sealed groups count toward the bound,
and an outage reopens them before it adds any, so sealing cannot make the map grow. No wait for upload leases is needed:
an acknowledged chunk stays in its holders' inventories until a sweep, which the lease floor already orders against
commits. Sealed groups first counted a quarter in one balance. A cluster that grew from 9 to 12
nodes then left a new node 20 of 111 groups, so open and sealed groups are now balanced separately.
A sealed group with one live object stays, since nothing moves chunks between groups.
