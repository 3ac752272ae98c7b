# The log was trimmed past the only correct replica during read errors (L131)

A model found it by reading, as a gap in [L125's fix](bug-L125-log-trimmed-past-only-correct-replica.md), and the simulator showed it. Two replicas were recorded as lacking keys. The third either quarantined its store at a start,
or reported damaged pages and then stayed down for the journal retention. Once its files were readable again, it could neither follow the log nor copy from the others, so reads of the shard stayed `unavailable`.

**Cause.** Its report omitted those ranges, so the leader took it for a replica without data.

**Fix.** The report names the unreadable ranges that have a recorded difference, and their durable version. They hold the feed floor like readable ones. The version of a quarantined store is unknown, so the floor then stays where it is.

**Rejected on paper.** Holding the floor for each replica that does not report the shard: an empty replacement never advances without a source, so the disks would fill although it has nothing to protect.

**Cost.** Two fields of the report, which are empty unless replicas differ. If the damage is permanent, the log and the bundles grow until that node is removed. A leader of 0.5.0 ignores the fields.

**Tests.** Both cases of `TestOnlyCorrectReplicaCatchesUpAfterReadErrors` fail without the fix. `TestLastCompleteReplicaHoldsTheFeedFloor` has five more cases. The first form of the test emptied a voter beside a dormant one, and failed in 4 of 15 runs for that reason.
On three processes with planted records, whose third store was overwritten and later put back, the earlier build answered 503 afterward and the new one 200, in one run each.
