# W202: the console blamed the wrong tenant, and kept the last tenant's path

**Found by** a model-made tester.

| Symptom | Cause | Fix |
|---|---|---|
| A folder that many moves emptied was not among the busiest, and their destinations were | A commit counted only under its first written key | It also counts for both folders of each move among its first four writes, and once for each tenant and for its node. Only a sampled request pays for that |
| After a sign-out, the next token landed on the previous path and file name | The route stayed in the URL | A sign-out clears it, and so does the refusal of a token that had worked. A mistyped token keeps the route of a link |
| Tenants omitted the bytes of history | `ListUsage` omits them, since they take a scan | After the list, the page calls `GetUsage` for each shown row in turn |

**Remains.** The browser's own history has the earlier URLs, until the tab is closed or that history is cleared. A tenant without a current object or a quota has no row.

**Tests.** `TestMoveCountsForBothOfItsFoldersAndOnceForItsNode`, and the browser tests `secured` and `tenants`.
