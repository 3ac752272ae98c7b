# L46: removing a retention under a wider one erased its history

**Found by** a model-made tester. `acme/legal/` had 30 days. The operator set 90 on `acme/` and removed the narrow retention. The command said that the wide one keeps the
keys, and all earlier history was erased.

**Cause.** A rule has one horizon, which began at its own commit. The reverse order lost history too: a new `acme/legal/`, and then the removal of `acme/`.

**Fix.** A new rule starts with the horizon of an enclosing one. A rule lasts as long as any enclosing retention of an administrator, also after its removal, until that
one has all its history. This also keeps a bucket's lifecycle from expiring what a wider retention covers. Replicas must derive equal tables, so the commit decides: from
cluster version 6, `SetRetention` adds a marker key. Before that, it refuses to shorten such a retention, and names `finalize-upgrade`.

**A bug in the fix.** A model-made tester found that the backup command of 0.5.0 drops the rule's new field, so a restore lost the inherited history. An import now makes
every rule inherit, and is refused before cluster version 6 if history depends on that. The restore command of 0.5.0 derives the rows of a backup's log itself, without
inheritance. At cluster version 6 its import is therefore refused if the log has changed one of two nested rules
(`TestImportOfNestedRetentionsFromALogNeedsACurrentClient`). That check sees one page of rules, about 1,000.

**Rejected.** Only correcting the message, which leaves no way to widen a retention without keeping both for 30 days.

**Cost.** A new field of the stored rules. Removing a nested retention frees nothing while an enclosing one is longer; a purge does.

**Tests.** `TestNestedRetentionsKeepEachOthersHistory`, `TestRetentionIsNotShortenedBelowANewerOneBeforeTheUpgradeIsFinalized`,
`TestRestoreKeepsTheHistoryThatAnEnclosingRetentionInherited`. `TestExpiryErasesOnlyWhatNoRetentionKeeps` had asserted the loss; it now expects the refusal after the
enclosing retention is shortened too. The reproduction script `wider-retention-warning-hides-erasure` passes.
