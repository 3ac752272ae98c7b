# W30: a revert to a mistyped version said that it may have committed

**Found by** a model-made tester. `revert --at 42` ended with `outcome_unknown` after 10 s.

**Cause.** After the right refusal, the gateway asked a replica for a better message, and returned its error. For a version in a gap, that is `unavailable`.

**Fix.** It asks only about the cluster's own versions, and uses only an answer of `snapshot_too_old`. This costs nothing.

**Tests.** `TestRevertToAForeignVersionIsRefused`. The reproduction scripts `revert-to-foreign-version-reports-outcome-unknown` and
`revert-to-foreign-version-is-outcome-unknown` pass.
