# L51: a prune removed parts of the log that were still needed

**Found by** model-made testers: the log of an unfinished restore, and a large body whose empty reference file was lost.

**Cause.** A restore's hold named only its snapshot. The log's large bodies were known only from empty files. A third case showed in the code:
one lost segment made all later ones up to the next snapshot unreachable, so they were removed, and another copy could no longer repair the log.

**Fix.** A hold has the restored version, and the log stays through it; an empty hold of 0.5.0 keeps the whole chain. A file of the log is removed only with the
snapshot before it. The segments themselves name the large bodies that stay. `log-index/` caches that list for the segments between two snapshots,
under the hash of their names, and a lost or damaged index is computed again.

**Rejected.** Checking the reference files in `--verify`: a prune would still trust them. Reading all segments in each prune: 2.6 million requests a day at `--keep 30d`.

**Cost.** A prune reads each segment about once. The files of an interrupted segment stay until their snapshot goes. While a retained segment is damaged, no large body is removed.

**Tests.** `TestKeepRetainsTheLogOfAnUnfinishedRestore`, `TestPruneNeedsNeitherReferenceFilesNorAContiguousLog`, and the seeded
`TestEachSavedStateRestoresDespiteErrorsAndKills`, of whose four seeds one fails on 0.5.0; 120 seeds passed once. It has no S3 server, and 40 more seeds passed later.

`TestEachSavedStateRestoresBesideErasuresRestoresAndRecoveries` adds erasures, changed and removed retentions, restores of a prefix and of everything, recoveries and resumptions on three nodes. They run beside each update, follower and prune,
and the history is compared after each follower that reports success. Its final form passed 204 seeds. Earlier forms failed only in the model: at an empty state, a snapshot of an unrecorded version, and a renamed manifest.
A planted loss of the log's hidden records failed it. A log that continued across a whole restore did not in 24 seeds, probably because the snapshot after the jump replaces it. Its recoveries drop no commit, and it has no reverts to a disk image.
The reproduction scripts `keep-removes-log-of-unfinished-restore` and `prune-deletes-log-body-after-clean-verify` (also `--update`) pass.
