# A committed id was refused or reported as aborted after a restore

A model-made test of the fixes to outcomes found the first two, and suspected the third. Each took a missing outcome for proof that the id had not committed.

- During a restore, the resend of a move got `not_found`. Only the certifier's decision knew of the suspension. Its lookup now does too.
- After the restore of a 0.2.0 backup, `ResolveOutcome` at the original snapshot aborted a committed id. At a snapshot from before a restore or the cluster's
  creation, the id is now stored as expired, and a later backup keeps it expired. A forced recovery keeps writes and outcomes together, so it still aborts.
  Recording which restores had every outcome was rejected: the source may itself have lost some.
- A backup of a cluster with suspended ids lost the suspension. It now ends with a page that starts the suspension again.

Tests: `TestSuspendedIDGetsNoFinalRefusal`, `TestIDWithALostOutcomeIsNeverReportedAsAborted` and `TestBackupKeepsTheSuspensionOfChosenIDs`.
`TestRestoredClusterRefusesVersionsOfItsSource` expects `outcome_expired` again, as in 0.3.0, and still requires that the id cannot run.
The reproduction scripts `outcomes-3-resend-during-restore-not-found` and `outcomes-8-committed-id-reported-aborted` pass.

Cost: after a complete restore too, such a resolution gets `outcome_expired` where an abort would have been true.
