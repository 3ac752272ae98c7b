# A server ignored QUIRE_CLUSTER_KEY

**Found by** a model-made test, after the manual had admitted it: with only the variable set, a node logged a warning and treated every local caller as root.

**Cause.** The keyless nodes of `quire dev` inherit the environment, so the server ignored the variable.

**Fix.** The server reads it, and `quire dev` clears it for its nodes. **Cost:** a keyless server that is started in such a shell now needs `QUIRE_CLUSTER_KEY=`.

**Test.** `TestServerReadsTheClusterKeyVariable` replaces the test of the warning. The reproduction script `server-ignores-cluster-key-variable` passes.
