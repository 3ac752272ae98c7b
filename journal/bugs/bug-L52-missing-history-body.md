# L52: updates on S3 never wrote a missing body of the history again

**Found by** a model-made tester, who deleted the file that `--verify` named, as the manual said. Each later update exited with 0, and none restored.

**Cause.** An update reused a remote pack of history after reading only its table, and took its large bodies for saved.

**Fix.** It checks that each of them exists, and otherwise reads the pack's bodies from the cluster again. A prune also removes no snapshot while a retained one lacks a large body (L50).

**Cost.** One HEAD for each large body of the history, as for those of the objects.

**Tests.** `TestRemoteUpdateRewritesAMissingBodyOfTheHistory`. The reproduction script `s3-update-omits-missing-history-body` passes.
