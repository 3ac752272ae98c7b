# With the endpoints of two clusters, chance selected the cluster

**Found by** a model-made test of the clients, as a lead: with nodes of two keyless clusters in `--endpoint`, 13 of 60 puts went to the other one, with exit code 0. Clusters that share a key behave alike.

**Cause.** A client binds to the cluster of the first endpoint that answers.

**Fix.** `Connect` then asks the first 8 endpoints, and fails if one of another cluster accepts it. One that refuses the credential is still skipped. Waiting for all endpoints was rejected, since a client must
connect while a node is down. So a cluster that is silent for 100 ms goes unnoticed.

**Cost.** With several endpoints, one more round trip, and 100 ms if one is silent.

**Test.** `TestSeedsOfTwoClustersThatAcceptTheClientAreRefused` fails without the fix.
