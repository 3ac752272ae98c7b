# A new cluster key silently breaks the listed tokens

**Found by** a model-made check of the known limits.

A node started on its old data directory with a new cluster key, and the new root token worked. Every earlier token was still listed, and got `unauthenticated`.
Token secrets are derived from the key, and nothing recorded which key a cluster had.

**Fix.** Each token stores a fingerprint of its key. Under another key it is not listed, counts as revoked, and the node logs a warning. The next creation of a
token makes that permanent. Tokens of earlier releases get the fingerprint once a key has verified the secret of one. Until then nothing can tell
their key, and they stay listed. A first version took the key of the first start, and a model-made test showed that one wrong file then revoked them for good.

Refusing the start was rejected, since it would strand the data of an operator who has lost the key, and leave no way to revoke root. Revoking at the start
was rejected, since one restart with the wrong file would then cost every tenant its secret.

**Test.** `TestTokensCountAsRevokedUnderAnotherClusterKey`. The reproduction script `new-cluster-key-breaks-listed-tokens` passes.

**Cost.** 9 bytes of the map for each token, and one map change after the upgrade.
