# Homes move off congested nodes

Homes, their turns and registrations have since been replaced by [folder leases](folder-leases.md).

**Problem.** On [59 machines](slow-hops.md), five saturated storage nodes failed transactions while the median one was half idle. About half of a node's work is for the
folders whose home it is, and either other replica could do that. [Slow marks](slow-nodes.md) do not help: they ignore a node's own load on purpose, since moving all of it would overload the next.

| Choice | Kept | Rejected |
|---|---|---|
| Signal | The duration of registrations, at the gateways. It has many samples, and includes steal, the link, the run queue and apply lag | CPU utilization, which misses steal and the tunnel; heartbeat round trips, of which there are five a second |
| Who decides | The leader, since clients and gateways must agree on a home | Each client, as for gateways |
| Step | Five levels that scale the rendezvous score, and keep 100% to 4% of the homes | All or nothing; moving shards, which loads the congested node further |
| Distribution | With every snapshot | Heartbeats, which were built first. Their phases are random, so gateways disagreed for up to 500 ms after each change |

A storage node does not learn the penalties. It therefore serves a read that a client has sent to it, instead of forwarding it to the home that it computes.

**Question for 59 machines.** Do the penalties help where machines differ as real ones do? That cluster happened to have quiet hosts, so the answer is weak: at 45,000/s,
one run each, p99 was 72 ms with them and 90 without, p99.9 was 122 and 234, and p50 was 26 and 24. The busiest storage node used 64% and 75%.
In the simulation, a home with 20 ms of added delay keeps under a third of its reads, and all of them without penalties.
