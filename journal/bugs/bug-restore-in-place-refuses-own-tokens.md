# A restore in place refused the tokens of its own cluster

**Found by** a model-made test of the operator's tools. The restore of a 0.3.0 backup with a chosen id into the upgraded, emptied source finished only after every writing token was revoked.

**Cause.** Such a backup names no tokens, so the restore declared unknown id owners, to which every valid token counted as unrelated.

**Failed attempt.** Declaring none for the backup's own cluster let an id commit twice, as another model-made test showed: 0.3.0 kept no record of revoked tokens.

**Fix.** For that cluster, the restore declares unknown owners and exempts the tokens that are valid.

**Cost.** Each later token that can write needs `--replaces` or `--separate`, as after a restore into a new cluster.

**Test.** `TestRestoreInPlaceOfABackupWithoutIDOwnersKeepsTheTokens`.
