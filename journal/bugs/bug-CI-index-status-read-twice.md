# `TestPowerLossResumesFromJournal` failed in 2% of its runs

**Found by** a run of CI. It failed 12 of 600 reruns, and 16 of 600 on commit 7ff486d, with `recovered by ""`.

**Cause.** The test waited for the state `following`, and then read the status again for its assertions. In each failure that second answer was `unreachable`.
By reading, it came from another node, whose dial to the restarted builder was still in its backoff.

**Fix.** The test asserts on the status that ended its wait.
