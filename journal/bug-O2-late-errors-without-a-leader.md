# Errors come late without a leader

**Found by** model-made tests of the clients and of membership. **Open.**

| How it shows | Cause | The fix to try | Test |
|---|---|---|---|
| After 12 s without a leader, a call with any token but root takes 10 s, and a commit returns `outcome_unknown`. The manual promises `unavailable` within 5 s | `fetchTable` builds a new error, which loses the mark of a lasting refusal | Keep that mark, and answer at once while the leader is known to be missing | `TestKnownIssueCommitOfATokenFailsLateWithoutALeader` |
| Concurrent `/readyz` probes take up to 4 s to fail, and the manual promises 2 s | A probe waits for the read round in progress, and then runs its own without regard to its deadline | Let the probe wait with `BeginReadVersion` | `TestKnownIssueConcurrentReadinessProbesExceedTheirTimeout` |

The reproduction scripts `token-commit-without-leader` and `readyz-exceeds-timeout` still fail.
