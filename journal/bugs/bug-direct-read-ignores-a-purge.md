# A direct read of an isolated replica ignores a purge (open)

A raw `Read` with `direct_min_version` is answered at the replica's applied version, without a leader. On three real processes, a replica that was cut off
returned the names and the inline body of deleted and purged objects, still 30 s after the purge's acknowledgement. Its response had a `read_ticket`,
with which the leader served the purged object too, within the read window. Without the ticket the leader refused.

The Go client discards such an answer, since the deletion is a write of the folder. By reading, `min_snapshot` of 0.6.0 also answered without a leader.

`ChoosePurgeVersion` in `readAtAppliedVersion` would close it, but makes every replica wait for a read round each 250 ms, on the path of the main workload.
That cost was not measured. `TestKnownIssueDirectReadOfAnIsolatedReplicaIgnoresAPurge` shows the defect.
