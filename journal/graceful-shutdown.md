# What SIGTERM hands over

The guess was that a stopping node must move its Go clients and folder turns away first, by marking itself as slow. A rolling restart of three nodes under
`peak` at 1,500 commits/s refuted that: the seconds of the stops had maxima of 78 to 208 ms, and others 20 to 248 ms. A closed connection fails over at once, and
a lost turn costs one retry. That design was not built. The delays were elsewhere:

| Cause | Before | Change | After |
|---|---|---|---|
| Searches waited for their builder's whole restart, here 3 s | Slowest text search of a run: 3.8, 4.0 and 3.9 s | A stopping node's partitions move to their standbys, as in a drain. It answers until they have caught up, for at most 5 s | 67, 85, 76 and 184 ms |
| HTTP transfers were cut | A reset connection | The port closes, watches return, and requests get 10 s | They complete |
| A restarted node's reads waited up to 500 ms for its own replica | Slowest commit in the second of a start: 153 to 391 ms | It prefers other replicas until its own has reached a fresh version | See below |

A stop now takes 2 to 6 s instead of under 1 s. When all nodes stop together, each sees that its standbys are stopping too, and does not wait.

The machine was shared, at load averages of 16 to 61 on 32 cores. The slowest commit of a run was 390 to 2,033 ms before and 407 to 1,806 ms after, which shows
no difference. Three further runs at load averages of 69 to 89 saturated both builds, and had timeouts. All audits were clean.
One run at 300 commits/s, with the client of 0.4.0, had no failure and a slowest request of 243 ms.

**Tests.** `TestRollingRestartDelaysNoRequest`, `TestShutdownFinishesAnHTTPUploadAndEndsAWatch`.
