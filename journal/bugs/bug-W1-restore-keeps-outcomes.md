# A restore in place kept the outcomes of commits that it removed

Found by a model-made test of the operator's tools. Back up, commit under a chosen id, delete everything, restore, resend:
the answer was "committed", and the key was absent. The version jump of a restore left the outcome store untouched.

The gap of `BeginHistory` now has `drops_outcomes`. Applying it raises both outcome floors to the gap's end. Gaps of earlier
releases lack the flag, so their logs replay unchanged. The certifier refuses the gap if anything committed after the store was
found empty, because that commit would stay without its outcome. Refusing a restore into a cluster with outcomes was rejected:
a restore in place is the usual remedy for a mistaken delete.

A second model-made test found the reverse: `ResolveOutcome` during a restore aborted an id that the backup had as committed,
and the restore could never finish. Undecided chosen ids now get `unavailable` until the outcomes are imported.

Tests: `TestRestoreInPlaceDropsTheOutcomesThatTheBackupLacks`, which also restarts from the log and from a checkpoint, and
`TestChosenIDGetsNoDecisionDuringARestore`. The reproduction script `restore-in-place-retains-outcomes` passes.

Cost: fields in the cluster map and the last free flag of a record. A cluster that 0.3.0 restored in place keeps its stale outcomes.
