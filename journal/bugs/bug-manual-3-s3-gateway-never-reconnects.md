# A leaderless survivor kept `quire-s3` from the restored cluster

Found by a model-made test of the manual. After a restore onto two of its three endpoints, the gateway answered 503 for as long as the third node of the old cluster ran.

## Cause

Any endpoint with the old cluster's id prevented the reconnection, even if it could serve nothing.

## Fix

Survivors no longer prevent it once a read from them has failed with `unavailable`, with a timeout of 10 s. The gateway then connects through the new cluster's endpoints alone, since a client refuses those of two clusters.
It keeps checking all configured endpoints. Tokens are derived from the cluster id, so no caller of the old cluster reaches the new one's objects.
Only documenting the old rule was rejected. `TestGatewayServesANewClusterDespiteALeaderlessSurvivor` shows it. On real processes, reads succeeded 10 s after the restore. The cost is that one read and its timeout.

A gateway that starts with endpoints of two clusters still exits and names them: it cannot know which one is meant.
