# KW6: after a wrong forward step of the clocks, `--at TIME` selected an earlier state

**Found by** a model-made reading of [the commit times](../extensible-formats.md), and reproduced in the simulation. The clocks stepped a day ahead and back. A time after the correction then resolved
to the state before the step, so a `revert` to it would undo every write since.

**Cause.** Commit times never decrease, so the commits after the correction have times a day ahead.

**Fix.** The log already records each forward step as a jump. When the clocks return to over 30 s before a jump's end, the certifier marks it as reversed. `ResolveTime` refuses a time within such a jump if the
prefix has a later write. Versions, the times that `versions` prints, and times within a real outage still work.

**What remains.** The times that `versions` and `audit` print stay ahead, and history is kept longer, until the clocks catch up. Times that never decrease allow nothing else, and a decrease would make expired
history readable again. While the clocks catch up after the jump's end, for a fifteenth of the step, a time is too early by less than that.

**Backups**, from 0.7.0. A follower and each snapshot save the reversed jumps in a file of their own, and `--at TIME` refuses a time within one if the log has a later commit time.
A field of the segments was rejected: the clocks can be corrected after the last commit, which `TestTimeThatAReversedClockStepSkippedSelectsNoState` covers. It costs the follower one small call for each segment or idle second.
A backup knows only the corrections that its source has seen.

A check on real processes, built with a clock that a file steps, then showed the same wrong answer in the restored cluster, even for the current time: the imported jumps lose their mark.
A whole restore now writes the ranges as hidden records, which later backups carry. `ResolveTime` reads them only if its result precedes the last version jump, so new writes keep their times. A first form read them at the node's own watermark, which right after a restore precedes them.

**Rejected.** Mapping the wall time to a version: the log keeps only 64 spans of wall time, and no time for each commit.

**Cost.** One field of a jump, from cluster version 6.

**Test.** `TestTimeThatAReversedClockStepSkippedIsRefused`.
