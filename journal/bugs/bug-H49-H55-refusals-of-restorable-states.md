# H49 and H55: refusals of states that were intact

Model-made testers found both. Their scripts pass.

| Id | Effect | Cause | Fix | Test |
|---|---|---|---|---|
| H49 | An interrupted `restore --at TIME` could not be resumed once a follower had saved more commits before that time | Only a run without `--at` took the version of the unfinished restore | So does a run with the same time. The marker of a whole restore now has it | `TestRestoreAtATimeResumesAfterTheBackupHasAdvanced` |
| H55 | A follower reported a version that `--at` refused | Commits without a change get no segment | It reports the last version that a segment or snapshot has | `TestFollowerReportsAVersionThatItCanRestore` |

**Rejected for H55.** An empty segment for such versions. It has no commit to identify a reverted cluster by, and no time by the cluster's clock. `--at` still refuses those versions until the next change is saved, and a time selects the same state.
