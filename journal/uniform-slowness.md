# When every node is slow

**Problem.** On [59 machines](medium-cluster.md) each hop took about 10 ms, with a heavy tail. The reactions to one slow node had absolute thresholds, so there they fired
everywhere: clients hedged and moved calls from the gateways to small storage nodes, and leadership circulated.

| Reaction | Was | Is |
|---|---|---|
| Hedge of a client, a blob read or a feed fetch | After 200, 20 or 50 ms | After three times the mean latency at all peers, if that is longer. The shard router's rule became `HedgePolicy`, with its cap on hedges in flight; a client's hedges take its retry budget |
| Hedge of a read at a storage home | After 200 ms without a reply | Five times later while the home answers pings, since a gateway forwards it to the same home |
| Suspicion | Each peer learned its own timeout, and nothing from delays over 300 ms | A delay that two peers have shown raises the timeout of all for 5 s |
| Avoiding a gateway | Whenever a hedge overtook it. All its calls then hedged after 50 ms, which overtook the next gateway | Only if it answered nothing during the winning attempt. Early hedges need half of the gateways usable |
| A call at a storage node | After three gateways, or when all were suspected or marked | Only if no gateway has served a read or commit for a second, or each has refused this call. A marked gateway precedes storage nodes |
| Mark of a voter or gateway | At once, and a new leader forgot the noise | If two peers recently had similar evidence, it must last twice as long as theirs, up to 20 s. Followers keep that history |
| Handover of a slow leader | Every 3 s | The successor stays for 20 s, doubling while successors are marked too |

Moderate evidence against a storage node now waits for at most 20 s instead of 60. The noisy episodes of the [synthetic trace](slow-nodes.md#noisy-hosts) last up to 18 s, and it still passes.

## Measured

Simulation: 3 voters, 4 gateways, 9 storage nodes, 300/s. Every 20 ms each sender draws a Pareto delay (minimum 4 ms, exponent 1.2, at most 600 ms). Three runs, with all rows
but the second together; they were not measured apart. The simulation charges no CPU, so it shows the extra messages and not the collapse that they cause.

| Per commit | Before | After |
|---|---|---|
| Canceled calls | 1.13, 1.42, 1.01 | 0.48, 0.42, 0.45 |
| Commit requests, with retries after aborts | 1.48, 1.54, 1.38 | 1.23, 1.19, 1.22 |
| Forwarded reads | 0.31, 0.26, 0.31 | 0.07, 0.12, 0.06 |
| p50 in ms | 435, 503, 413 | 400, 341, 436 |

With mock gateways that all take 0.3 s plus an exponential 0.4 s, 1,000 reads sent 1,500 to 1,537 requests before. A test now allows 1,050.

**Cost.** Amid noise, a real pause is suspected later, and a third slow node within ten minutes is marked after up to 20 s. A second slow leader waits for the budget.

**Rejected on paper.** A cap on the number of suspected peers: an isolated node must suspect all voters to refuse its turns.
