# A text search that was paged across an upgrade mixed two rankings

**Found by** a model-made check of a recorded history across an upgrade from 0.2.0, and again by a model-made test of the operator's tools: 36 of 50 hits, with one version and no error.

**Cause.** A page token holds the statistics and the last score. After an upgrade that changes the tokenizer or the extractor, the rebuilt index has other scores at the same version.

**Fix.** The token holds a checksum of the terms version, and a text search with another one gets `snapshot_too_old`. Putting the version into the token's digest needs no field, but gives
`invalid_argument`, which does not tell a client to start again. **Cost:** 5 bytes in each token, and text searches that span such an upgrade start again.

**Test.** `TestTextTokenExpiresWithItsTermsVersion`.
