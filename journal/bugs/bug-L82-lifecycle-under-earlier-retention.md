# L82: a shorter lifecycle erased history under a wider retention from before the upgrade

**Found by** a model-made reading of [L46's fix](bug-L46-wider-retention-lacks-history.md), and reproduced in the simulation. A versioned bucket has history. Before `finalize-upgrade`, an administrator sets a
retention around it. A lifecycle rule of one day then expired the history from before that retention.

**Cause.** Only `SetRetention` at cluster version 6 makes nested rules inherit, and only `SetRetention` was refused before it. A bucket's token changes its rule by an ordinary commit.

**Fix.** The plan of each commit that writes a versioning rule makes the same check, `RuleChange.FindHistoryLoss`. If history would be lost, it adds the marker of inheritance, or before cluster version 6 refuses.

**Rejected.** Adding the marker to every such commit: a newly versioned bucket would take over an enclosing retention's history, and keep it for 100 years.

**Cost.** One query of a replica for each change of a versioned bucket's settings. Before `finalize-upgrade`, such a lifecycle gets `AccessDenied`, and so does DeleteBucket of that bucket.

**Test.** `TestShorterLifecycleSparesAWiderRetentionFromBeforeTheUpgrade`. It was not run on real processes.
