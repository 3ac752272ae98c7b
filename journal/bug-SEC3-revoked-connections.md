# A revoked token's connections stay open

**Found by** a model-made test of the clients. **Open.**

| How it shows | Cause | Test |
|---|---|---|
| 45 connections of a revoked token each send the header of a large commit. Puts of the token that replaces it then fail with `overloaded` | `admitCall` reserves the request's memory in the principal's share, and the revocation is checked only once the payload has arrived | `TestKnownIssueConnectionsOfARevokedTokenBlockItsReplacement` |
| An HTTP download delivers 12 MiB more, 5 s after the revocation | Chunks that were read ahead are written without another check | `TestKnownIssueDownloadContinuesAfterARevocation` |

The reproduction script `revoked-token-blocks-replacement` still fails.

**The fix to try.** Track each token's connections and responses, and close them when the registry learns of its revocation.
