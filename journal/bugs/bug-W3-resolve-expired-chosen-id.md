# A resolution at an old snapshot did not stop a chosen id

Found by a model-made test of commits. `outcome ID --resolve --snapshot V` with V past the outcome retention said that the id
"cannot run again", and the id then committed at a fresh snapshot. The certifier answered "expired" from the snapshot alone and
stored nothing. That is enough only for a generated id, which embeds its snapshot. A commit at such a snapshot, and a resolution at
a version of another history, had the same gap.

A record with a chosen id now always gets a decision. Its outcomes are permanent, so the absence of one proves that it has not
committed, and it is aborted. The exception is a snapshot whose outcomes release 0.2.0 had already dropped. There "aborted" might
be false, so the id is stored as expired for good. A backup restores that as an abort.

Tests: `TestChosenIDWithAnExpiredSnapshotCannotRunLater`. The certifier's model and `TestRestoredClusterRefusesVersionsOfItsSource`
expected the old answer, and now expect the abort. The reproduction script `resolve-expired-chosen-id` passes.

Cost: log entries have format 3. Entries of formats 1 and 2 replay under the old rule.

The abort at a version of another history proved false after some restores: see [that bug](bug-wrong-outcomes-after-restore.md).
