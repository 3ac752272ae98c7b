# A resumption left a copy that no purge erased, and that could fill the disk

Both were found by a model-made tester, as regressions of [L38's fix](bug-L38-versions-assigned-twice.md). The former leader returned after a truthful `cluster resume`, with an uncommitted entry at the end of its log.
It copied its data to `dropped-history-*`, where purged bodies then stayed (SEC21). Without room for the copy it filled its disk and hung, and the status blamed another history (H44).

**Cause.** `requireHistoryCopy` treated a resumption like `cluster recover`. The copy at a start used the file system that waits for space, although nothing runs then that frees any.

**Fix.** For a resumption that copy is optional, since the operator has ruled out the old image without which the entry was never committed.
Its name ends with `-uncommitted`, and the erasure pass that follows a purge deletes it. A node skips it if it would reach the disk's reserve.
Every copy now measures its size first, waits for no space, and removes its partial directory after a failure. A required copy without room stops the start, and the error names the bytes.

| Option | Verdict |
|---|---|
| No copy after a resumption, as in 0.5.0 | Rejected. If the operator was wrong, the next leader overwrites the only trace of an acknowledged commit |
| Save only the log entries | Rejected. They have no bodies, and no command reads them |
| A warning in `purge` | Rejected. The bytes would stay |

**Cost.** Beside an old image, a purge of any prefix or a full disk now loses that trace. A start counts purges of the last 7 days. The copies after `cluster recover` or a rewind hold acknowledged commits, so a purge still leaves them.

**Tests.** `TestPurgeErasesTheCopyOfAnUncommittedTail` and `TestVoterWithoutRoomForACopyRejoinsAfterAResumption` fail without the fix. The refusal of a required copy has no test of its own.
The reproduction script `voter-cannot-start-after-resume` passed 3 of 3 runs. `resume-leaves-purged-bytes` looks 2 s after the purge, and the erasure pass runs every 5 minutes, so that script still finds the copy.
A copy of it that waits for one pass passed 3 of 3 runs, of which two had made the directory.
