# Requests that were queued for slow peers exceeded the memory

**Found by** reading, and then shown on real processes. A gateway with `--memory-mib 512` served reads of 1 MB whose clients gave up after 0.5 s, and reached eight storage nodes at 2 Mbit/s each.
It took 732 MiB after 50 s, and kept growing. Five peers that paused for 2.5 s at a time cost nothing, since reads avoid a peer after 1 s of silence.

**Cause.** An encoded request stays in its connection's queue after its call is abandoned, when the caller's admission no longer counts it. Each queue outside the bulk lane could hold 128 MiB.

**Fix.** The queues of one lane share 1/32 of the memory. Above that, a call waits unencoded until its own queue has less than 256 KiB, and a one-way request fails if that has 2 MiB. Raft's lane is exempt.
A semaphore for all peers was rejected, because [slow peers would hold it](bug-storage-1-paused-peers-hold-the-response-budget.md).

A call that waited to be queued did not keep the detection of silence running, so only the write timeout of a minute noticed a peer that paused then. Such calls now count as outstanding, also on the bulk lane.

**Cost.** While a lane is over its budget, the calls to one peer are encoded one at a time, and a burst of over 2 MiB to one peer loses pushed bundles, or updates of turns and locks, as a broken connection does.
Each slow peer can still hold 2 MiB and one request for each lane beyond the budget.

**Tests.** `TestQueuesOfPausedPeersShareABudgetAndDelayNoOtherPeer` and `TestCallThatWaitsToBeQueuedDetectsASilentPeer` fail without the fix. The run on real processes now peaks at 155 MiB.

## Many slow peers (KC5)

**Reduced.** Once a lane has four times its budget, an eighth of the memory, a one-way request fails at 256 KiB instead of 2 MiB. In the simulator, 40 paused peers held 76 MB with a budget of 2 MiB, and now at most 21.5 MB
(`TestOneWayAllowanceShrinksFarAboveTheSharedBudget`). It did not run on real processes. While a lane is that full, a healthy peer loses the part of a burst above 256 KiB, and fetches or resubscribes.

**Open** (`TestKnownIssueQueuesOfManyPausedPeersExceedTheirBudget`). A strict limit was tried: no one-way request while the lane is over its budget. It passes that test, and refuses requests to a healthy peer whose queue is empty,
so a few slow peers would stop the feed of all. A peer that has just become slow has the same empty queue, so each must be allowed one request.
Closing the connections with the longest queues was not tried: a node whose own link is slow would close them all, and lose its calls.
