# The function of Transact saw a stale snapshot

**Found by** a model-made test, after the manual had admitted it: in 400 calls the function ran about 240 times without the same client's acknowledged commit.

**Cause.** To save a read round, a first read that took a [turn](../home-replica.md) used the home's applied version. The client repeated the attempt if that mattered, but the function had
already run, and could log, panic or act on the old state.

| Option | Result |
|---|---|
| Start at the client's own last commit, and recover the panics of stale attempts | Rejected. Another client's acknowledged commit would still be missing |
| Always take a fresh snapshot | Chosen. It restores the promise of 0.2.0 and deletes the client's confirmation logic |

The home runs the read round after it has queued the turn, so a contended folder overlaps it with the wait. `min_snapshot` and `ConfirmSnapshot` remain in the public API, where a caller asks for them.

**Cost.** One read round for each folder transaction: up to two round trips, shared by the reads that a node has at that moment. On loopback, one client's mean read rose from 0.38-0.51 to 0.59-0.75 ms in three alternating runs. At commit 22c6363, 512 clients committed a median of 27,202/s against 30,161. Two later sets ran on a busier host: 15,904 against 23,183 at fc18f7c, with 19 to 132 s of waits for the host in a run, and 25,155 against 25,122 at dc13db6, with 8 to 43 s. Separate machines were not measured. A replica that is cut off from the voters grants no turn.

**Tests.** `TestNoAttemptOfTransactReadsAStaleSnapshot`. The history checker no longer exempts a first attempt from `fresh_snapshot`. Two tests that required a stale first attempt now forbid it. Five planted
defects of the deleted logic became three, which plant the stale snapshot and the false confirmation. The reproduction script `transact-function-sees-stale-snapshot` passes.
