# A revoked token's connections stayed open

**Found by** a model-made test of the clients.

| How it showed | Cause |
|---|---|
| 45 connections of a revoked token each sent the header of a large commit. Puts of the token that replaced it then failed with `overloaded` | `admitCall` reserved the request's memory in the principal's share, and the revocation was checked only once the payload had arrived |
| An HTTP download delivered 12 MiB more, 5 s after the revocation | Chunks that were read ahead were written without another check |

**Fix.** A principal carries its token's validity, and every check of rights tests it, so nothing is reserved after a revocation. Every request of a token
passes through `serveUntilRevoked`, which fails further reads and large writes, interrupts blocked ones, and closes a framed connection after 0.5 s.
That delay lets waiting calls report `unauthenticated`.

Closing every HTTP connection was rejected, because a proxy may carry several tokens on one. So was setting a read deadline outside a read: it ends net/http's
background read, and with it the context of every later request on that connection.

A second model-made test found two more ways. Idle HTTP connections kept the token's share of connections from its replacement; they now close
3 s after the revocation, unless another token has used them. `quire-s3` also wrote 12 MiB that it had read ahead; it now checks the token before each write,
through its cache of one second (`TestRevocationEndsADownload` of that package).

**Tests.** `TestRevocationClosesFramedConnections`, `TestRevocationEndsStalledRequestBodies` and `TestRevocationEndsADownload`.
The reproduction script `revoked-token-blocks-replacement` passes.

**Cost.** One registration for each HTTP request of a token, and a mutex for each read and write. Not measured.
