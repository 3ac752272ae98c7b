# W140: `--at 0001-01-01T00:00:00Z` selected the latest state

**Found by** a model-made tester, as a lead. A script that formats an unset time of Go passes that value.

**Cause.** `backup.Options.Time` and `ActionFilter.To` treat the zero time as absent. So `restore` and `backup --verify` took the latest state, and `audit --admin --to` listed every action.

**Fix.** The flag that parses a version or a time refuses that instant, in any zone. The time flags of `search` and the dates of S3 conditions already refused it, and the HTTP API resolves it like any early time. No cost.

**Test.** `TestZeroTimeDoesNotSelectTheLatestState`.
