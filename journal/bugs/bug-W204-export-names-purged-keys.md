# W204: exports, watches and statistics named purged keys

**Found by** a model-made tester of [the read tickets](../read-tickets.md), on real processes. After a purge, a new `ExportHistory` call at an earlier version returned the names and versions of the keys that existed then.
A watch that resumed before the purge listed them with their attributes for 10 minutes, and `GetStatistics` and the leader's metrics had them for up to a minute.
`changes` was reported too, but already refused such a version; the test now covers it.

**Cause.** A purge is applied where rows are read. These three take names from elsewhere: the objects of a backup's snapshot, the change journal, and the voters' counters.

**Fix.** The gateway asks a replica for the purges that overlap the answer, and compares the names. The table of recent writes spares a current watch that call.

| Option for a watch | Verdict |
|---|---|
| Omit the purged writes | Rejected. A sync client misses the delete, and keeps the document that was to be erased |
| Refuse every position before an overlapping purge | Rejected. One tenant's purge would end each lagging watch of the whole store, and the following backup's log |
| Read the purges from the journal, where they are deletes of hidden keys | Rejected. Each watch would depend on another shard's journal, which is also evicted by size |
| **End a response before a purged write, and refuse the next, unless the request has a ticket** | `journal_truncated` already means "list again". Each response renews the ticket, so an open watch is exempt |

A ticket has the same lifetime as for reads. With the journal's lifetime, a watch could have turned an expired ticket into a valid one, and that into the purged body.
A replica forgot a purge with its sweep, after about 4 minutes, so the first form leaked for the journal's other 6. It now keeps it until the journal floor has passed.

An export is refused, not filtered: a backup without the versions of its objects would silently be incomplete. The earlier objection, that backups of 0.6.0 have no ticket, no longer holds,
since such a purge also ends their listing.

The statistics hide every name under a purge of the last 65 s, also a current one. Sending the purge to the voters would be exact, but a voter that missed it would keep the names. If no replica answers, all names are hidden.
Without a leader, the purges through the node's last known version apply, because the statistics are needed most in an outage.

**What remains.**
- Watches and exports are checked from cluster version 7, which has the tickets.
- Hidden keys are not checked. The tombstone of a recursive delete names its prefix, and the guard against late writes must see it after a purge too. Records of S3 uploads and dates name keys.
- The `next_start` of a page of history can be a purged key until the sweep, since a page ends after a number of stored rows.

**Tests.** `purgednames_test.go` in `retentiontest`, `TestStatisticsAndMetricsOmitPurgedNames`, and the rule `purge` of the record checker.
