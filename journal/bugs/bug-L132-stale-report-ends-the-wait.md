# A new leader with a stale report trimmed the log past the only correct replica (L132)

Found by a model-made tester of [L125's fix](bug-L125-log-trimmed-past-only-correct-replica.md). The correct node lost its link to a follower, and crashed 4 s later. That follower then became the leader.
The node returned on its own disk, and every read of the shard got 503.

**Cause.** A replica whose reported version was below the feed floor counted as unable to advance. But a report is only a lower bound, and the former leader had raised the floor to a newer one.

**Fix.** Only a running node ends the wait: by reporting that it is stuck below the floor, or that it has none of those keys. Any other report below the floor keeps the floor where it is.

**Cost.** A replica that really is below the floor holds it while it is down or unreadable, and for 10 s after its start. That applies only while all more advanced replicas lack keys.

**In 0.7.0.** A stale report that marked a silent replica as lacking was still trusted, although it may have been repaired since. A unit case showed the floor passing it; no cluster was made to do so.
Only a running node's report of lacking keys now counts. The case "no complete replica" had an absent node and so demanded the bug; it now has a running one.

**Test.** Four cases of `TestLastCompleteReplicaHoldsTheFeedFloor` fail without the fix. They replace the case "below the floor", whose absent node demanded this bug.
