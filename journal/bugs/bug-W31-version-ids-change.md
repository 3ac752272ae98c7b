# W31: S3 version ids changed, were missing or were duplicated

**Found by** model-made testers, in five forms.

| Form | Cause | Fix | Test |
|---|---|---|---|
| A purge gave a moved object the id of an earlier version | It had inherited a promotion's metadata, and only the purged predecessor showed that | The node removes that metadata from every write but a promotion or a restore | `TestInheritedPromotionNamesNoVersion` |
| A resent completion had no id | The expiry rewrote the receipt, whose version was the id | The stamp keeps that version, and the history confirms it | `TestCompletionThatIsResentAfterARestartStatesItsVersion` |
| An undelete made a second version | The promotion was omitted if the metadata was full | It does not count toward the limit | `TestVersionWithFullMetadataKeepsItsIDAfterAnUndelete` |
| Puts after a suspension kept replaced `null` versions | They had chosen to commit as a group before it | An attempt that sees the suspension starts no group | `TestConcurrentVersionRequestsLoseAndInventNoVersion` |
| A purge gave a version that `restore --prefix` had written an earlier id, or `null` | The restore wrote the saved promotion into a new version | The command omits it, and ignores it when it compares. Stripping it at the node would fail the comparison of a command of 0.5.0 | `TestVersionOfAPrefixRestoreKeepsItsIDAfterAPurge` |

**Rejected.** Binding a promotion to its change time, which the gateway does not know before the commit.

**Not fixed.** Metadata that a node or a prefix restore of 0.5.0 has copied is still told apart only by its predecessor, and no reader can do better. Take a promotion at snapshot S that commits as version V,
and one at S that commits earlier and that a revert copies back as V. Once a purge or the expiry has removed the earlier rows, both leave the same bytes. Distrusting all promotions of 0.5.0 would change
the ids of the true ones, which are far more common, and a noncurrent version cannot be rewritten. `TestKnownIssuePromotionThatRelease050CopiedChangesItsID` shows it.

**Cost.** A substring search in each written descriptor; not measured. A node of 0.5.0 refuses the undelete of an object with full metadata.

**Scripts.** The reproduction scripts `purge-changes-version-id`, `resent-completion-omits-version-id`, `promotion-with-full-metadata-duplicates-version` and
`suspension-keeps-replaced-null-versions` pass.
So do the testers' `prefix-restore-changes-version-id` and `prefix-restore-repeats-version-id` (one run each).
