# H162: `usage --at` an alias was always unavailable

**Found by** a model-made tester, after a `cluster recover` that kept commits. Release 0.5.0 has no aliases.

**Cause.** `GetUsage` took its version from the response of a read, which repeats the alias, and the replicas accept only the version that it names.

**Fix.** It resolves the alias for the replicas, and states it in the response. No cost.

**Test.** `TestHistoryAroundTheCommitsThatARecoveryKeptIsReadableAndRestored` fails without the fix.
