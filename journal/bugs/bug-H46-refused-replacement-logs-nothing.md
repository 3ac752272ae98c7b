# A refused replacement never logged why

Found by a model-made tester, as a regression of [L33's fix](bug-L33-late-mount-retires-only-copies.md). An empty node at a member's address kept asking for admission. Its log had no reason, or a wrong one about its address.
The removal that the status advised was then refused for the fault tolerance, and no message named `--force`.

**Cause.** The refusal was `unavailable`, which the seed retries and the joining node takes for a seed that is down. The wrong warning came from its first attempt, before the leader had dialed the address again.

**Fix.** The refusal is `invalid_argument`, like the other refusals of a join, and the node keeps asking. It logs a refusal once it has got it twice. Both messages name `--force`.

**Rejected.** Logging every lasting `unavailable`: each node that waits for `cluster init` would warn about every seed.

**Cost.** A refusal is logged half a second later.

**Test.** `TestRefusedReplacementLogsItsReason` fails without the fix. The reproduction script `refused-replacement-logs-no-reason` passed in its one run.
