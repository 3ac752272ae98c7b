# A new cluster key silently breaks the listed tokens

**Found by** a model-made check of the known limits. **Open.**

A node starts on its old data directory with a new cluster key, and the new root token works. Every earlier token is still listed, and gets `unauthenticated`.
Token secrets are derived from the key, and nothing records which key a cluster had.

**The fix to try.** Store a fingerprint of the key with each token, and list a token of another key as revoked. That would also let an operator replace the root token without a new cluster.
Refusing the start is simpler, and would break a cluster that has changed its key in this way.

**Test.** `TestKnownIssueNewClusterKeyBreaksListedTokens` accepts either fix.
