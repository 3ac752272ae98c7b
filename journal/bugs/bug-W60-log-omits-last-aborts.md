# W60: an id that was aborted after the log's last commit committed after a restore

**Found by** a model-made tester of the fix of L56. A client resolved a chosen id as aborted, the cluster stayed idle, and the follower exited with 0. After the restore a request
with that id replaced an object. Release 0.5.0 refused all unknown ids for the outcome retention, which hid it for that time.

**Cause.** An abort takes no version, and only the segment of a later commit exported it.

**Fix.** An idle follower exports the decisions since its last segment each second, and writes them to the file `last-outcomes` if they have changed. The file names its
interval of versions, and a whole restore of one of them imports it. SIGTERM waits for an export that began after it. If the file is damaged, the restore warns,
and the cluster refuses unknown ids until `quire outcome --accept-lost`.

**Rejected.** An export only at SIGTERM: after a kill, the loss would have no bound in time. A segment without commits: its name needs a new version.

**A lost file** went unreported until release 0.7.0: the restore passed, and the aborted id replaced an object. `manifest-log-end` now ends with the file's interval of versions,
which release 0.6.0 ignores. A restore of one of them treats a missing file as a damaged one, unless a later segment or snapshot may have replaced it.
The loss still goes unnoticed if `manifest-log-end` is lost too, or if the follower was killed in the second after the file's first write.

**Cost.** One call to the leader each second while the cluster is idle, and up to 1.5 s more at SIGTERM. Release 0.5.0 ignores the file.

**Tests.** `TestAbortAfterTheLastCommitSurvivesARestore`, which fails without the fix. Its first version passed without it, because it also committed the delete of an absent key,
after which the abort was saved. The reproduction script `log-omits-last-aborts` passes.
