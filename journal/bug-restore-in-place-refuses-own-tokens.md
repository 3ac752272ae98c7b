# A restore in place refused the tokens of its own cluster

**Found by** a model-made test of the operator's tools. The restore of a 0.3.0 backup with a chosen id into the upgraded, emptied source finished only after every writing token was revoked.

**Cause.** Such a backup names no tokens, so the restore declared unknown id owners, to which every valid token counted as unrelated.

**Fix.** It declares none if the backup has the destination's cluster id. That cluster keeps what it knew of its owners before the restore, so this has no cost.

**Test.** `TestRestoreInPlaceOfABackupWithoutIDOwnersKeepsTheTokens`.
