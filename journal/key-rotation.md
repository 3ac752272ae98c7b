# Replacing the cluster key without downtime

One key derives the certificates, the root token, every token's secret, and the signatures of uploads and sealed descriptors. Replacing it
stopped all nodes and invalidated all of those at once.

| Question | Rejected | Chosen |
|---|---|---|
| How the next key reaches the nodes | A call, or the map with the key encrypted under its predecessor. Whoever has the leaked key would read the next one, and a root token would grant peer access | The operator appends it to the key file, which nodes poll. The map has only fingerprints |
| The certificate for clients during the overlap | Cross-signing, so that either CA file works. Existing authorities have a path length of 0, which forbids it | That of the previous key until the retirement. Each client changes once: both CA certificates and its next token |
| The certificate for peers | The same. Nodes learn of the retirement at different times, and would refuse each other | That of the active key. Peers identify themselves by ALPN; another server name would fail against 0.4.0 before the handshake names its release |
| Tokens | A second secret for each id. An S3 signature is checked with one secret, so S3 clients would have to change at an instant | Each token keeps the key of its creation, and `--replaces` overlaps two. The retirement is refused while one of the previous key is valid |
| Open connections | Leaving them, which would keep a holder of the old key connected | They close with their key. Nodes redial at the activation, so their own calls are not interrupted |

The activation needs both keys in every node's file, so a node can restart at any point. A client with a key file sends the root tokens of all its keys, so
it works before, during and after a rotation. A node never drops its active key because of a changed or unreadable file.

A rotation of three processes under `peak` at 500 commits/s failed no request, but one took 741 ms at the retirement. A root client with both keys was refused on its old
connection during the 500 ms that a revoked token's connection stays open. The simulated cluster repeated that (552 to 675 ms). Such a connection now closes at once.

**Tests.** `TestKeyRotationFailsNoRequest`, `TestRetiredKeyIsRefused`.
