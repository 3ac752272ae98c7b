# Errors come late without a leader

**Found by** model-made tests of the clients and of membership. **Open.**

| How it shows | Cause | The fix to try | Test |
|---|---|---|---|
| Concurrent `/readyz` probes take up to 4 s to fail, and the manual promises 2 s | A probe waits for the read round in progress, and then runs its own without regard to its deadline | Let the probe wait with `BeginReadVersion` | `TestKnownIssueConcurrentReadinessProbesExceedTheirTimeout` |

The reproduction script `readyz-exceeds-timeout` still fails.
