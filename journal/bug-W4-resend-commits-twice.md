# A resend committed again under a new token, or after the restore of an old backup

The manual had admitted both, and a model-made test reproduced them. Ids belong to a principal, and a new token was a new principal
unless `--replaces` was given and typed correctly. A backup of 0.2.0 has no outcomes at all.

## Tokens

Before a token's first commit with a chosen id, the cluster map records that fact. The record outlives the revocation, and
travels in backups as one more outcome page. A new writing token with the same prefix is then refused, unless it replaces a known token or is
declared `separate`. Two options were rejected. Scoping ids by prefix gives two services with the id `order-1` a false "committed".
Refusing every second token of a prefix breaks users who never choose an id, such as S3 clients.

Three cases remain in which nothing is refused: the new token was created before the old one's first chosen id; the prefixes differ;
or the old token was revoked, or backed up, by an earlier release, which kept no record. Each has a test whose name starts with
`TestKnownIssueResend`. The cluster cannot tell them from two services with one id. `--replaces` avoids all three.

A second model-made test found a fourth: the token was created in the new cluster before the restore. The import of the owners now
stops the restore at such a token, unless it was declared `separate`, which the map now stores, or runs the restore itself.
`ResolveOutcome` now also makes a token an owner. Tests: `TestRestoreRefusesAnUnrelatedTokenWithThePrefixOfAnOwner` and
`TestResolutionMakesATokenAnIDOwner`. The reproduction script `outcomes-5-new-token-commits-twice` passes for that case, and still fails for a backup of 0.3.0.

## Old backups

After a restore without outcomes, the certifier makes no decision for a chosen id, and the caller gets `unavailable`. That lasts for the
outcome retention, which is as long as 0.2.0 kept such outcomes, or until `quire outcome --accept-lost`. Refusing the restore
itself was rejected, because it would also stop users without chosen ids.

## Tests and cost

`TestNewTokenOfAPrefixWithChosenIDsMustNameItsPredecessor` and `TestBackupWithoutOutcomesSuspendsChosenIDs`.
`TestResendUnderAReplacementTokenCommitsOnce` now expects the refusal and then passes `--separate`. All three variants of the
reproduction script `resend-commits-twice` pass, each through a refusal.

Cost: one map change for each token that uses chosen ids, and up to 6 hours without chosen ids after an old restore.
