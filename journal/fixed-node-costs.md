# What a storage node costs whatever its load

**Problem.** From 12 to 96 storage nodes [on one machine](scaling-on-one-machine.md), a commit's server messages grew 1.26 to 1.32 times and its CPU time 1.33 to 1.38 times.
The limits are 1.25 and 1.3.

## Messages

`TestSimulatedFleetTraffic` with `-fleet-fault-tolerance 2 -fleet-rate 8000 -fleet-delay 200us`, one run each. Figures are per commit, with replies.

| | Before: 12 nodes | 96 | After: 12 | 96 |
|---|---|---|---|---|
| Registrations | 1.25 | 1.84 | 1.25 | 1.84 |
| Frames | 0.24 | 0.80 | 0.24 | 0.66 |
| Subscription requests | 0.19 | 0.36 | 0.18 | 0.42 |
| Proposals | 0.53 | 0.77 | 0.39 | 0.38 |
| Statistics | 0.02 | 0.12 | Under 0.01 | 0.03 |
| Pings and pongs | 0.02 | 0.11 | 0.01 | 0.04 |
| Moved bodies | 0.04 | 0.22 | 0.04 | 0.22 |
| Heartbeats and probes | 0.07 | 0.31 | Not changed | |
| **All server messages** | 7.39 | 9.62 | 7.23 | 8.96 |
| p50, p99 ms | 10.95, 18.6 | 11.05, 18.9 | 10.92, 18.6 | 10.91, 18.6 |

| Change | Own gain at 96 nodes | Cost |
|---|---|---|
| A home names no predecessor whose commit it has applied during the absence check. It learns of commits only with a frame, so it named finished turns, and each such record took [its own proposal](arrival-order.md) | 0.41, and 0.16 ms of the p50 | |
| Loads without outcomes go to the leader instead of all voters | 0.10 | For 10 s a new leader understates the storage nodes' load |
| Feed connections are pinged every 2 s, instead of getting four pongs a second | 0.07 | Such a connection finds a silent peer up to 2 s later. The feed's own timeouts are unchanged |
| Periodic frames are 2 ms apart for each subscriber instead of 1, still within 20 to 50 ms | 0.05: 0.14 fewer frames, but more requests for them | With 40 to 200 nodes and five voters, watches get a commit up to 25 ms later |

## CPU time

Merged profiles of all storage nodes at 4,000/s before the changes, one run each on a busy machine. Rows are µs per commit.

| | 12 nodes | 96 | Change |
|---|---|---|---|
| Scheduler, without waking other threads | 68 | 200 | Fewer messages |
| Reading and applying frames | 122 | 197 | Fewer frames |
| Of that, sorting the voters for each frame | 5 | 19 | Only after a failure |
| Journal writes and syncs | 43 | 79 | A sync after 1 s instead of 150 ms, unless 512 KiB have arrived. The log is reclaimed, and a move completes, that much later |
| Building a heartbeat | 17 | 29 | `getrusage` and one small file replace two files of `/proc`, which took a third |
| All | 770 | 1,281 | |

The CPU gains were not measured separately.

## Not built

All figures here are estimates.

| Option | Why not |
|---|---|
| Send a commit to the gateway that owns its destination's home | **Wrong guess: that this batches registrations.** A home gets about 85 a second at both 96 and 280 nodes, or 0.2 to 0.7 for each batch. It would save 8 to 28% of the calls and most bare acknowledgements, but a client's commits would no longer share packets. It should win only with hundreds of clients |
| Relays for the builders' chunk fetches | On 300 machines, four relays would save 0.6 of 1 message, and 16 hardly any. They add 100 ms of index lag, and relieve no gateway |
| Hashes of the written keys in the leader's summaries | 70% of the subscription requests await a version, presumably for an absence check in a folder that was just written. With its key's last write it would rarely wait, which saves up to 0.6 messages. But those frames also end the finished turns above, and each gateway costs the leader 26 more bytes per commit. **This is the next step** |
| Heartbeats to followers in every third round | 0.05 messages, and a slow link is found a second later |
| One processor for a nearly idle node | It would wake no second thread, but index work would delay requests by up to 10 ms |
