# H27: three needless refusals of a backup

**Found by** model-made testers.

| Trigger | Cause | Fix |
|---|---|---|
| A follower starts without a leader | The CLI connected once, and errors before the first lock were final | The follower connects by itself, and retries `unavailable` |
| A front end rewrites `Accept-Encoding` | The SDK signs that header | It is set after the signing step |
| A key file has a trailing space | age parses lines literally | Each line is trimmed |

**Cost.** A follower with a mistyped endpoint warns and retries, instead of exiting. Its lag metric grows meanwhile.

**Tests.** `TestFollowerConnectsAgainAfterAnOutageAndAFailedClient`, `TestS3Faults/SignatureOmitsAcceptEncoding`, and the key of `TestDirectoryFulfillsTheContract`.
The reproduction scripts `follower-exits-without-leader`, `backup-signs-accept-encoding` and `backup-key-trailing-space-refused` pass.
