# Many open snapshots stopped all commits

A model-made test of the core opened 40,000 snapshots within 2 s. From 20 s later almost no commit of any tenant
succeeded, and the leader kept changing.

Each pin is a Raft proposal, and nothing bounded those in flight. The burst made calls time out, every layer repeated them, and
each leader change resent them all.

A gateway now admits pins, their removals and upload renewals through a fair queue of 128 slots. A canceled call keeps its slot until
its proposal ends. A client has at most 256 renewals in flight ([later 2,048](bug-transfers-6-renewal-slots-lose-pins.md)), and jitters its retries. Batching the commands would raise
the capacity, but needs a new log format, and the steady rate was never the problem.

`TestPinBurstWaitsAtTheGatewayInsteadOfTheLog` and `TestClientBoundsItsRenewalsInFlight` show the two bounds. The reproduction script
`core-5-open-snapshots-stop-commits` passes with 40,000 and with 120,000 snapshots, without a failed commit or a leader change.

The cost is a rate limit: a gateway renews at most 128 leases for each round trip through the log.
