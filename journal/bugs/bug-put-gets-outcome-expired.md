# An HTTP write across a version jump got outcome_expired

A model-made tester saw it during a forced recovery. A stalled write first tries the version at which it arrived, which the recovery or a restore had made foreign.
The answer was 400 with `outcome_expired`, which leaves the effect open and is not in the manual's table. The node had just generated the id, so the write had no effect.

It now gets 503. After a send with an unknown effect it still gets 504. `TestWriteThatStallsAcrossAVersionJumpIsRefusedWithoutEffect` failed before.
Three forced recoveries of real processes under load did not reach the case.

## Slow refusals without a majority

The same report had refusals after 10 s over HTTP, and 30 s over S3. Those are the retry timeouts, and no promise bounds them further. With two of three nodes killed, an HTTP `GET` got 503
within 2 s, a `PUT` after 11 to 13 s, and S3 requests after 3 to 9 s. None had an effect.
