# H15: calls that did not fail over

Model-made tests of the clients and the core found the first two cases. The others were read from the code, and reproduced only by their Go tests.

| Symptom and cause | Fix | Test |
|---|---|---|
| A client behind a load balancer stayed on an isolated node, whose refusals kept the connection alive | After `unavailable` from an address that no member advertises, new calls dial anew. The old connections close when their calls have ended | `TestClientBehindABalancerLeavesAnIsolatedNode` |
| Watch polls of at most 2 s learned of a lost quorum after 8.6 s, since only longer ones were probed | An empty answer needs a probe from the last second | `TestShortWatchPollReportsALostQuorum` |
| With an empty retry budget, calls timed out at one overloaded gateway while others were idle | An untried commit gateway without an overload in the last 4 s needs no budget | `TestEmptyRetryBudgetAllowsFailover` |
| One isolated node's lasting refusal cut the timeout at all nodes to 4.7 s | That needs such a refusal from every reachable node that the call has tried | `TestIsolatedNodeDoesNotShortenTheTimeoutAtOthers` |
| A seed of another cluster refused the token, which ended `Connect` or a later call | `Connect` asks the other seeds. A node checks the expected cluster before the credential | `TestSeedOfAnotherClusterIsSkipped` |

The reproduction scripts `clients-4-no-failover-behind-balancer` and `core-6-short-watch-polls-miss-quorum-loss` pass, the second with 4.0 s.

Closing the connections at once was rejected, because the commits in flight would lose their replies. Making every failover free was
rejected, because it triples the load on a cluster that is overloaded throughout.

A wrong credential takes up to 1 s to report if a seed is silent. Short watch polls cause read rounds about once a second. If two clusters
among the seeds both accept the credential, `Connect` still takes the one that answers first.
