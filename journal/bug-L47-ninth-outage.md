# L47: the ninth outage expired history early

**Found by** a model-made tester. After nine outages, a version was refused after 15 s of uptime under a retention of 90 s.

**Cause.** The watermarks kept eight outages, and moved the second to the time of the first. It then no longer protected the versions that were replaced between them.

**Fix.** From cluster version 6 they keep 1,024. A version loses the protection of an outage only after 1,024 later ones, which takes 34 for each day of uptime under a
retention of 30 days. This raises the bound and does not remove it.

**Rejected.** The tester suggested moving the first outage to the second, which only retains longer. That moves a horizon backward. One replica's collection may have
released chunks whose rows another has yet to sweep, and a revert there would commit missing bodies. No bounded list can be both exact and monotonic for every duration.
An unbounded one would have to leave the heartbeats.

**Cost.** About 15 bytes for each outage in every heartbeat's reply, up to 15 KB. Not measured.

**Tests.** `TestManyOutagesExpireNothing`, `TestSubtractDurationNeverFallsWhenJumpsAreMerged`. The reproduction script `ninth-outage-expires-history` passes.
