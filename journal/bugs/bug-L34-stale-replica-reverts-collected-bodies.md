# A stale replica let a revert commit collected bodies (L34)

Found by model-made testers. A replica resumed from a pause, or started before it could reach its peers. It served history that had been purged and collected meanwhile, and a revert through it
committed objects without bodies.

**Cause.** A replica counted as current for 30 s after it had first seen watermarks whose version it had applied. But any voter sends its own watermarks, however old, and those from before
a pause got the time of the resume. A third path needed neither: a revert whose pin the log had refused could read the live store of a replica with old floors.

**Fix.** Every 5 s a replica asks for a position that a majority of the voters confirms, and dates it from before the request. It serves history only while its applied version and its
watermarks have reached such a sample of the last 30 s. The watermarks matter because they decide what has expired in an idle cluster. A revert or a copy of a version without a pin
reads with `IsHistoryOnly`, so only a retention can answer it.

**Rejected.** Stamping a heartbeat when it is sent fixes the pause, but not the start. Refusing all old reads on a replica without a sample would delay reads after every start and outage.

**Other places.** Every use of the clock next to a reply was read. The log time and the voters' clocks had the same mistake ([H16](bug-H16-pause-shortens-leases-and-windows.md),
[W23](bug-W23-paused-gateway-backdates-writes.md)), and so had [the collector](bug-resumed-leader-collects-reverted-bodies.md), which that search missed. A node now also ignores the leader's
opinions in a heartbeat reply that is older than the call's timeout; no test covers that. The leader still dates a member's report from its receipt, which can keep a node "up" for 2 s after the leader's pause.

**Cost.** One read round for each replica every 5 s. History is unavailable on a replica for up to about a second after its start or an outage of over 30 s. A replica on 0.5.0 ignores the new flag.

`TestOnlyARecentConfirmedPositionMakesAReplicaCurrent` covers the samples. `TestRevertDoesNotReadAnExpiredVersionFromAStaleReplica` commits without the flag. The reproduction scripts
`isolated-start-reverts-collected-bodies` and `resumed-replica-reverts-collected-bodies` pass. Of four runs of the latter with `--three-nodes`, three got `snapshot_too_old`.
In the first, on a heavily loaded machine, the resumed node of each of its three clusters gave only transport errors. No log was kept, and the cause is unknown.

**W50**, a `versions` call that listed a purged write at the end of a pause, probably had this cause. It has no test of its own. One run of the record check with its seed and flags was clean after the fix.
