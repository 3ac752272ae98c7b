# An outage broke S3 downloads that were already buffered

**Found by** a model-made test of recent fixes. A slow download ended early while two of three nodes were down for 15 s.

**Cause.** The [check for a revocation](bug-SEC3-revoked-connections.md) blocked on a lookup of the token, and took any error for a revocation.

**Fix.** The lookup runs in the background, and suspends the token's downloads for at most 250 ms. Only the cluster's answer that the token is unknown ends them.
Merely ignoring the error was rejected: each write would still wait 10 s.

**Test.** `TestOnlyARevocationFailsTheTokenCheckOfADownload` failed before. The reproduction script `token-check-breaks-s3-download` passes.

**Cost.** A gateway that cannot reach the cluster sends what it has read ahead, even to a token that was revoked meanwhile.
