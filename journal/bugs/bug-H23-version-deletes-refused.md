# H23: deletes of versions were refused as a whole batch

**Found by** model-made testers, in three forms.

| Form | Cause | Fix |
|---|---|---|
| One previous version did not fit the quota, and DeleteObjects deleted nothing | Its promotion is in the batch's one commit | After that refusal the gateway commits again, without the keys whose promotion adds an object or bytes. Each of those gets `QuotaExceeded` |
| 1,000 versions with nine undeletes each got `EntityTooLarge` for good | Each promotion is a write to erase, and a commit has at most 10,000 erasures | Earlier commits erase the promotions between a version's first and last write. S3 does not show those, so the batch stays atomic |
| 1,000 old versions beside one busy key got 503 in 8 of 10 tries | The transaction read every named key | It depends on the key of a numbered version only if that is the latest. Erasures and promotions of a key conflict anyway |

**Rejected.** Exempting promotions from the quota: a tenant could put and delete any amount, and then undelete all of it. Letting each promotion erase the previous one: every
undelete would destroy a native state, and an administrator's retention forbids it.

**Cost.** A refused batch takes a second commit, and also refuses a growing key that would fit alone. If the last commit of a large batch fails, the native states of its versions' earlier undeletes are already erased.

**Tests.** `TestQuotaRefusesOnlyTheVersionDeletesThatAddUsage`, `TestBatchDeletesVersionsWithManyUndeletes`, `TestVersionDeleteConflictsWithAPutOnlyIfItNamesTheLatestVersion`. The third form had no script, and was not rerun. The reproduction scripts `quota-refuses-version-delete` and
`batch-delete-refuses-undeleted-versions` pass.
