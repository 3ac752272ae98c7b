# Calls leave a gateway that is slow but answers

**Problem.** On [300 machines](full-cluster.md), one gateway of 24 lost 60% of its CPU, and `peak` had a p99 of 7.6 s. Only snapshots [compared gateways](fastest-peers.md).
Reads stayed with their [owner](read-owners.md), and single writes rotated evenly. A hedge waits five times longer at a gateway that answers other calls.
[Slow marks](slow-nodes.md) ignore a saturated node on purpose, and wait up to 20 s among noisy hosts.

**Design.** The client's estimate for snapshots now also exists for reads and for small commits. Each call has one alternative, chosen by its folder or by the rotation.
Above twice the alternative's latency plus 2 ms, a gateway keeps the fourth power of limit over latency as its share. So a saturated gateway keeps what it can serve.
The estimate includes the time since an unanswered call, and expires after a second. A refusal counts as a slow reply, which replaced the rule that refused reads rotate for 4 s.

| Option, not built | Why |
|---|---|
| Penalties from the leader, as for [homes](home-penalties.md) | Clients need not agree on an owner, and only they see a gateway's queue. A step takes 500 ms |
| The mean of all gateways as the reference | With two gateways, the slow one stays below twice that mean |
| All or nothing | The whole load returns whenever the estimate expires |
| The next gateway of the ring as the alternative | It has the right connections, but its load would double |

`TestCallsLeaveAGatewayThatIsSlowButAnswers`: four mock gateways that answer in 5 ms, and 1,000 calls in the 2 s after one becomes faulty. The table has the calls over 50 ms, in 3 runs before and 40 after.

| Fault | Reads before | After | Puts before | After |
|---|---|---|---|---|
| 100 ms of delay | 240 | 4–11 | 250–251 | 4–9 |
| It serves half of its share | 234 | 7–17 | 245 | 3–12 |
| Paused for 100 ms of every 200 | 60–63 | 2–8 | 61–70 | 3–8 |

**Cost.** A diverted read misses the cache once, and shares no packet to its storage node. An owner also looks slow if its storage nodes are.
Among healthy gateways nothing changes: `TestSimulatedPeakTraffic` had 3.75 socket writes to and from storage nodes per commit, and 3.73 without the rule, in one run each. Noisy hosts were not measured.
