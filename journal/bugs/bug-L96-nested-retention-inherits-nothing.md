# L96: removing an enclosing retention erased the history of a nested one

**Found by** a model-made tester, in two forms that [L46's fix](bug-L46-wider-retention-lacks-history.md) missed. The nested retention was set before `finalize-upgrade`, or on a bucket that was already versioned.
When the enclosing one was removed, the versions from before the nested one were refused.

**Cause.** Only a new rule took over an enclosing horizon, and only in a commit with the marker of inheritance.

**Fix.** Each such commit passes that horizon to every administrator's rule at or under its prefix, before it shortens anything. Before cluster version 6, a change that would shorten a rule below a nested retention
which lacks some of its history is refused, and names `finalize-upgrade`. From that version, a bucket's shorter lifecycle gets the marker in that case.
A transfer now gives each rule the lowest horizon of the source's rules around it, since the source may not have applied such a commit yet.

**A gap in that check.** Another tester set the short retention first, and lengthened it later. Its horizon then has an older version and a later time than the other's, and the check required both to be later. It now compares the times.
It exempts a rule whose own duration sets its horizon. That test ignored outages, after which it took a young rule for such a one, and now subtracts them as the replicas do.

**Rejected.** Passing it to a bucket that has only versioning: it would keep the enclosing history for 100 years.

**Cost.** A shorter lifecycle lists the retentions under its bucket. Before the finalization, a purge under the nested retention can cause that refusal needlessly.

**Tests.** `TestNestedRetentionFromBeforeTheUpgradeKeepsTheEnclosingHistory`, `TestRetentionOfAVersionedBucketTakesOverTheEnclosingHistory`, `TestTransferKeepsAHorizonThatALaterCommitHasInherited`,
`TestLengthenedRetentionKeepsTheOverlappingHistoryBeforeTheUpgradeIsFinalized`, `TestOutageHidesNoYoungRetentionBeforeTheUpgradeIsFinalized`.
The tester's two scripts pass, the first also without the finalization (one run each).
