# A node that caught up called a past time future

**Found by** a model-made test. After a pause of 4 s, a node refused a read at a past time with a final `invalid_argument`.

**Cause.** It took any watermarks that arrived during the call as recent, but it was still applying old log entries.

**Fix.** It refuses only with watermarks beyond the log time of a read round that began in the call. Recent times need no such round.

**Test.** `TestNodeWithOldWatermarksRefusesOnlyFutureTimes`, which showed the bug in one of ten runs.
