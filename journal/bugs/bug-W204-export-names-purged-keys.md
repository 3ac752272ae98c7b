# W204: an export of the history at an earlier version names purged keys (open)

**Found by** a model-made tester of [the read tickets](../read-tickets.md), on real processes. After a purge, a new `ExportHistory` call at an earlier version returned the names and versions of the keys that existed then.
It needs a token that reads every key. By reading, it has no body or attribute of them, and ends when the purged rows are swept.

**Cause.** The export states the version of each object at its version, which a running backup needs for the objects of its snapshot. The call has no ticket, so it cannot tell that backup from a new caller.

**Not fixed.** With a ticket in the request, a backup of 0.6.0 would silently lose those versions, or fail at each purge. The same token gets the same names from a watch.

**Test.** `TestKnownIssueExportAtAnEarlierVersionNamesAPurgedKey`.
