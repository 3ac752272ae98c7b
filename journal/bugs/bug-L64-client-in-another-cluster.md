# L64: Python and TypeScript continued in another cluster

Found by a model-made tester. A node stopped, and a node of another cluster took its address. Both clients read from that cluster and committed to it.

**Cause.** They compared the cluster id every 30 s and after an error, but their HTTP libraries replace a closed idle connection without one.
Each request carried `Quire-Lineage`, and `MayServeLineage` accepted that of any other cluster; its test even asserted so.

**Fix.** A node answers `unavailable` to a lineage of another cluster, which covers the clients of 0.5.0 and plain HTTP callers. `GetEndpoints` has no exception; a caller that
intends to change clusters omits the lineage. Both clients also send `Quire-Cluster-Id`, which nodes of 0.5.0 already check, so either upgrade suffices.

**Cost.** One more header. A node that is starting refuses a lineage at the handshake instead of at each call.

**Tests.** `TestNodeRefusesTheLineageOfAnotherCluster`, and the conformance case `ForeignNode`, which failed in both languages. The reproduction script `client-continues-in-another-cluster` passed.
