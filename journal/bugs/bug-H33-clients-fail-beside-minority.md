# H33: Python, TypeScript and the browser recipe failed beside a minority of failed nodes

Found by a model-made tester. Go had the first case as [H15](bug-H15-failover-gaps.md).

| Symptom | Cause | Fix | Test |
|---|---|---|---|
| Behind a balancer, a client stayed on an isolated node | Resends reused its connections | `unavailable` retires the address's pool, at most once a second. Its requests in flight finish | `IsolatedNodeBehindBalancer` |
| Four silent nodes of nine exhausted the timeout | Each silent attempt doubled the wait | The discovery that precedes a request has its own timeout, which doubles only when an address is silent again. Seeds that are down come last | `SeveralSilentNodes` |
| A search failed at once after a node's crash | The node refuses before `max_wait_ms` has passed | The clients poll until it has | `SearchDuringIndexFailover` |
| The browser's commit expired after 4 minutes | The proxy had no timeout, and the page did not repeat the abort | The proxy waits 10 s for a node, and then skips it for a minute. The page takes a new snapshot | `TestUploadProxyWaitsOnceForASilentNode`, `TestBrowserUploadResumesThroughAnotherGateway` |

Doubling only after a pass over all addresses, as the tester suggested, would never lengthen the wait for a large commit on 300 nodes.
A node could instead close the connection with its refusal, but each pooled connection would then refuse once, and a silent node closes none.

**Cost.** More handshakes during an outage. The recipe's proxy buffers a part, so that a slow browser does not count against a node. Each silent node still costs 3 s, so ten in a row exhaust the default timeout.

**Tests.** The three conformance cases failed in both languages. The reproduction scripts `no-failover-behind-balancer`, `python-failover-delay-doubles` (at most 12 s), `python-search-fails-at-node-crash`
and `browser-recipe-fails-beside-silent-node` (21 s) passed.
