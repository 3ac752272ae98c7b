# Overload and hot folders

**Problem.** Optimistic concurrency feeds on itself: a longer attempt conflicts more, and each conflict adds a retry.
The first overloaded run (8,000/s offered to the baseline on a busy machine) committed 2,133/s with 47% aborts, because
thousands of transactions had taken their snapshots and were waiting for the apply.

All figures are single runs on 3 nodes.

## Admission

| Step | Result |
|---|---|
| The gateway queues reads that take a fresh snapshot while 256 requests are active | The baseline under 256 closed-loop clients kept 9,978/s. Not enough in open loop: 30,000/s offered fell to 19,330–24,190/s with 19–26% aborts and stayed there, although 512 closed-loop clients reached 31,080/s |
| The client retries an overloaded leader in place instead of spreading to the other gateways | The collapse remained |
| Turns block other writers only for a long queue or a repeated turn | The collapse remained. The guess that blocked writers spread the conflicts was wrong, or not the whole cause |
| The client admits 384 transactions at once | 30,000/s offered: 28,110/s with 4.5% aborts, and the backlog drained. 45,000/s offered: 32,460/s with 2.4% aborts |

The gateway cannot see a transaction between its read and its commit. Reads take 1 ms, so it admitted a whole backlog
in a burst; the answers then waited in the client's run queue with their snapshots aging.

Both limits forget work after 50 to 100 ms. Otherwise requests that wait for one dead shard, or a slow user function,
would keep out everyone else. The price: one client starts at most about 5,000 transactions/s if each takes over 100 ms.

## Backoff against turns

The first client retried twice at once and then backed off for up to 128 ms (the tag `baseline`). A slow client then
wins only if the folder is idle for its whole attempt. Now the third retry takes a turn at the gateway, which hands out
the snapshot when the predecessors have committed; backoff remains as the fallback.

Rejected by reasoning: queueing on the first read of every transaction (it serializes everything that reads one shared
configuration key first), and keeping turns on the leader (a further round trip on the fleet). The cost of gateway-local
turns showed on separate machines: moves into a hot folder arrive through other gateways and still abort the holder.
[hot-folders.md](hot-folders.md) has the design that replaced these turns.
