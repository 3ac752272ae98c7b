# H41: one foreign node failed every call of Python and TypeScript

Found by a model-made tester. As in [L64](bug-L64-client-in-another-cluster.md), but the other cluster refused the token. Every call failed with `unauthenticated`, while two of three nodes ran.

**Cause.** That code is final, and the node checked the credential first. The fix that was suggested for L64 would have followed the authentication too.

**Fix.** The node checks the cluster of a lineage before the credential. The constructors begin with a seed that has accepted the token.

**Cost.** An unauthenticated caller can test a guess of the cluster id, as it could with `Quire-Cluster-Id`. The refusal does not name the id.

**Tests.** Those of L64, which also use a token and a foreign seed. In the tester's script all ten calls succeeded.
