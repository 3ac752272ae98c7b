# L47: the ninth outage expired history early

**Found by** a model-made tester. After nine outages, a version was refused after 15 s of uptime under a retention of 90 s.

**Cause.** The watermarks kept eight outages, and moved the second to the time of the first. It then no longer protected the versions that were replaced between them.

**Fix.** From cluster version 6 the first 512 and the last 256 outages are exact. After the 512th, a horizon is rounded down to a grid of uptime whose cells are a power of two, and at most an eighth of
the duration. Only a long duration reaches an old outage, so old outages within one coarse cell are merged, and no horizon changes. The grid starts at the 512th outage, which no horizon has passed
then, so horizons never fall. The list stays at 1,024 entries, or grows with the logarithm of the uptime.

**Wrong guess.** The first fix only raised the bound to 1,024, and argued that no bounded list can be both exact and monotonic. That is true, but it need not be exact: it can keep history longer.

**Rejected.** Moving the first outage to the second, as the tester suggested, moves a horizon backward. One replica's collection may have released chunks whose rows another has yet to sweep, and a
revert there would commit missing bodies. Sliding it there at the speed of the clock is monotonic for the current duration, but not for a former one, whose end is fixed.

**Cost.** About 15 bytes for each outage in every heartbeat's reply, up to 15 KB. Not measured. After 512 outages, history expires in steps, up to an eighth late. Before `finalize-upgrade` the ninth outage still counts, since all voters must derive the list of 0.5.0.

**Tests.** `TestManyOutagesExpireNothing`, `TestSubtractDurationNeverFallsWhenJumpsAreMerged`. `TestMergedJumpsExpireNothingEarly` compares 6,000 random outages with the unmerged list, and
`TestOverAThousandOutagesExpireNothing` was the expected failure. The reproduction script `ninth-outage-expires-history` passes. No process was restarted 1,024 times.
