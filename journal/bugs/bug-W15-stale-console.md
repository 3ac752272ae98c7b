# The console showed stale and unknown values as current

**Found by** a model-made test in a browser.

| Symptom | Cause | Fix |
|---|---|---|
| "Healthy" for 16 s after the node froze | Only a failed call withdrew a status, and a call may take 15 s | Every polled response expires after 5 s, also in a hidden tab |
| 0 objects in an unreachable partition | An absent field was formatted as 0 | A dash, also in the table of `quire index status` |
| 0 objects in a partition that is `loading` or `out_of_memory` | The same | A dash |
| The Indexes page kept its table after a quorum loss | `GetIndexStatus` answers without a leader, with the last known version | The page also polls the cluster status, and shows its error instead |
| "No objects under this prefix" on page 16 | A full last page has a cursor, and the page after it is empty | A later page says "No further objects" |
| Another version after Previous | The first page of a search has no token, so it was searched again | The page keeps its first answer |
| A node that pauses for 1 s in every 3 looked fastest | The window of 1.3 s held one pause, and the longest does not count | A second window of 5 s for pauses from 200 ms marks the node at its third pause |

One long window would have delayed both the mark and its end for frequent short pauses. The paused node's own latency figures still look good, since it cannot time a request that it has not read; the mark and its notice name the cause.

**Tests.** `staleness.test.js` and `TestLongPausesSecondsApartAreMarked`; each case fails without its fix. No cost.

`diagnosis.test.js` failed once on a busy machine: a read succeeded after SIGSTOP was sent and before it took effect. The test now waits until the processes have stopped.
