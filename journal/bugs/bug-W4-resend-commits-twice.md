# A resend committed again under a new token, or after the restore of an old backup

The manual had admitted both, and a model-made test reproduced them. Ids belong to a principal, and a new token was a new principal
unless `--replaces` was given and typed correctly. A backup of 0.2.0 has no outcomes at all.

## Tokens

Before a token's first commit with a chosen id, the cluster map records that fact. The record outlives the revocation, and
travels in backups as one more outcome page. A new writing token with the same prefix is then refused, unless it replaces a known token or is
declared `separate`. Two options were rejected. Scoping ids by prefix gives two services with the id `order-1` a false "committed".
Refusing every second token of a prefix breaks users who never choose an id, such as S3 clients.

Three cases passed that check: the new token was created before the old one's first chosen id; the prefixes differ; or a backup of
0.3.0, which names no tokens, was restored. They first seemed impossible to tell from two services with one id. But a resend also has the
same writes. So the record of a token's chosen id carries a hash of the id and the writes, without the principal. The certifier stores it
beside the outcome, and refuses a second record with it. That check is in the log, so it also holds while the first send is still in flight,
which a lookup at the gateway would miss. Answering "committed" was rejected: two services may mean two writes, and one token could then
suppress another's. The refusal reveals one fact about another token's id, and only to a caller that may write the same keys and knows the exact
request. Root and `separate` tokens neither store nor check the hash. A model-made test passed the check with an idempotency key, whose ids differ by
attempt. Their hash now omits the attempt number and the bodies, and keeps the written keys.

After the restore of a backup that has decisions and no page of owners, one former token stands for all unknown owners, and every new writing token needs
`--replaces` or `--separate`. What cannot be refused: a mistyped `--replaces` after such a restore, and the resend of a commit of 0.3.0 under another prefix
or after 0.3.0 revoked its token. That release stored only a hash of the principal and the id.

A second model-made test found a fourth: the token was created in the new cluster before the restore. The import of the owners now
stops the restore at such a token, unless it was declared `separate`, which the map now stores, or runs the restore itself.
`ResolveOutcome` now also makes a token an owner. Tests: `TestRestoreRefusesAnUnrelatedTokenWithThePrefixOfAnOwner` and
`TestResolutionMakesATokenAnIDOwner`. The reproduction script `outcomes-5-new-token-commits-twice` passes for that case.

A resend of root or of a `separate` token under another token still commits again, as does one of 0.3.0 without `--replaces`. Those are different principals, with ids of their own,
in the manual of 0.3.0 too. With `--replaces`, the stored hash of a 0.3.0 commit matches.

## Old backups

After a restore without outcomes, the certifier makes no decision for a chosen id, and the caller gets `unavailable`. That lasts for the
outcome retention, which is as long as 0.2.0 kept such outcomes, or until `quire outcome --accept-lost`. Refusing the restore
itself was rejected, because it would also stop users without chosen ids.

## Tests and cost

`TestNewTokenOfAPrefixWithChosenIDsMustNameItsPredecessor` and `TestBackupWithoutOutcomesSuspendsChosenIDs`.
`TestResendUnderAReplacementTokenCommitsOnce` now expects the refusal and then passes `--separate`. All three variants of the
reproduction script `resend-commits-twice` pass, each through a refusal.

The other tests of `idowners_test.go` cover the three later cases.

Cost: one map change for each token that uses chosen ids; 16 bytes of log and a second stored outcome for each such commit; and up to 6 hours without chosen ids after an old restore.
