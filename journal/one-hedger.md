# One hedging policy

**Problem.** Three hedgers had their own delays: the Go client's (200 ms, and 1 s while the gateway answered other calls), the transport's (20 ms, or three means), and the blob writer's (40 ms, or three means).
A folder's home was never hedged while it answered other calls, and a gateway waited 300 to 1,000 ms for the home of a destination. Hosts stall a machine for tens of milliseconds, which none of them avoided.

**Design.** Package `hedge` has the estimators, the budget and the loop. A call is late at the 95th percentile of the attempts that answered. Replica reads, blob reads, feed fetches and registrations use its loop.
The client's failover and the blob writer's quorum keep their own loops, and take the delay and the budget from it. So there is one policy, and there are still three loops.

A commit, a snapshot or a read is hedged early only if its node has stalled: it is late, the node then answers no ping for two round trips, and another node answers meanwhile.
The failure of such a hedge never ends the call. A read in a turn goes to the replica that would be the home next, so the hedges of all clients queue in one place.

## What failed

| Attempt | Result |
|---|---|
| Sampling whole calls | By reasoning: each call to a silent peer ends above the estimate, so the delay would grow to its cap while a zone is down |
| Hedging a commit once a later one had been answered elsewhere, and none at its own gateway | A commit that waits at the leader behind a turn looks the same. Its copy passed the holder and aborted it, 3 times in 120 transactions |
| `HasReceivedWithin` as the answer to the ping | It ignores pongs on purpose, so every pinged node counted as silent, and aborts tripled |
| Bypassing a late home of a destination at once | By reasoning: the late ones are those of busy folders, which wait for a version. The bypass would lose exactly the registrations that matter. A home that answers pings gets 200 ms more |

## Gain

In simulation, one of three gateways or storage nodes is silent for 80 ms in every 780 ms, at 600 transactions/s. Two runs each, p99 in ms; the p50 stayed at 11.8.

| Stalled role | Before | With early hedges |
|---|---|---|
| Gateway | 57, 33 | 22, 22 |
| Storage | 82, 81 | 29, 31 |

Those are from the first rule. The final one, at 400/s, gave 20 to 21 and 29. [On 300 nodes](full-size-outages.md) the gain was within the noise: that p99 comes from the queues of busy folders.

**Detectors that remain.** Pings and liveness in the transport, `hedge.Latency`, the client's probes of avoided gateways, the blob writer's slow marks, home penalties and the leader's outliers.
Home penalties go with the homes. The others act on different time scales, and were not merged.
