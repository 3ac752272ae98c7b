# Gateways relay the slices at high rates

These relays were [removed](waiting-readers.md).

**Problem.** Four followers received every slice and sent it to each reader. On 59 machines at 44,000 commits/s they took in 3.8 KB per commit and sent 4.9 KB.
At 100,000/s each would send 122 MB/s, and two of them 45 MB/s of [log entries](log-fan-out.md) besides, on links of 200 MB/s. At 60,000/s offered, the feed took about half of a
follower's CPU, and its one routing goroutine 43% of a core. More nodes added no capacity.

A hot folder's next transaction waits until its home has applied the previous one, so no hop may be added after the decision.

| Option | Verdict |
|---|---|
| Gateways relay the voters' frames | Rejected on paper: one more hop after the decision |
| The leader sends its decisions to relays that own ranges or nodes | No further hop. But a relay must know every commit to vouch for a frame, so each needs about 130 bytes per commit from the leader, or entries from followers before they are committed. A second protocol on which correctness depends |
| Gateways push to the readers | 30 gateways and 265 nodes leave nothing to batch: about 4 messages per commit at 100,000/s |
| Fewer bytes | A slice is names, hashes and a manifest, and four readers need it. That is 3.9 of the 4.6 KB; see [slices](bundle-slices.md) |
| **Slices travel before the decision, through other gateways** | Kept. The decision takes three round trips from the batch's start, and the slice two hops and a wait of at most two round trips or 20 ms |

The sender names each slice's readers, so a relay has no subscription, no index and no view of the log. It only joins the slices of all gateways into one message for each
node. The voters' frames are unchanged, and carry no bundle because the voters have none. A reader takes it from its cache, waits one round trip for a missing one, and then asks a holder.
Each gateway therefore switches by itself, and a lost relay costs fetches until it is suspected. A node that follows a substitute voter no longer lacks slices.

## Measurements

`go test ./internal/gateway -run FleetTraffic -v -fleet-storage-nodes 48 -fleet-gateways 9 -fleet-fault-tolerance 2 -fleet-rate 12000 -fleet-delay 3ms`, without and
with `-fleet-voter-relay-bytes 1`, which forces the relays on. One run each, in simulated time, with hops of 3 to 6 ms and a wait of 10 ms.

| Per commit | Voters | Eight gateways |
|---|---|---|
| To the relays | 0.35 messages, 2,820 bytes | 0.55, 3,290 |
| From gateways to readers | | 0.36, 4,398 |
| **From voters to readers** | 0.39, **4,564** | 0.39, **269** |
| Fetches from holders | Under 0.005 | Under 0.005 |
| All traffic | 8.84, 22,221 | 9.40, 22,700 |
| p50, p99 ms | 71, 254 | 71, 271 |

So the relays cost 0.56 messages and 0.5 KB, and are used only when the bundles exceed 16 MiB/s for each follower: about 43,000 folder transactions/s with
five voters. They need two dedicated gateways for each follower, or they would only move the limit. Above that, a third of the gateways relay.

On 300 machines with 15 gateways, in one run each, the followers sent 5,203 bytes of frames per commit at 25,000/s and 325 at 59,000/s. The busiest used 45% and 44% of its machine.
Relays cost 0.22 and 0.60 messages, and holders got 0.01 fetches per commit. Packets were the limit there, so the wait was doubled. In one simulated pair with 24 storage nodes,
5,000/s and hops of 2 to 4 ms, deliveries fell from 0.51 to 0.28 per commit. The p50 was 49.5 and 49.8 ms, and the p99 121 and 120.

**What still does not grow.** Every follower still finds the readers of every commit, on one goroutine. With six gateways, and so without these relays, that took 68% of a core at 81,000/s.
A quarter of it scanned pushed batches for single bundles, so a push is now indexed when it arrives. The gain has not been measured. In those runs the pushes took 3.8 KB and not 2.9:
probably some fetch in every 3 s keeps gateways pushing whole batches.
