# Callers that give up stop a hot folder

Open. A model found it in a simulation, with folder leases and with the turns before them.

Callers without a `turn_id` or `timeout_ms` send 20 transactions a second to a folder that can commit 47. They ask for a term of 350 ms, give up after 250 ms, and never retry.
After one burst of 30 calls, none of the next 100 commits. `TestKnownIssueAbandonedWaitersStopAHotFolder` shows it.

A gateway releases the lease of a canceled call only if that is the first one. A waiter that gives up in a later poll stays in the queue, and gets the grant
unless it has been absent for a whole term. It then holds the folder for that term, which exceeds the timeout of the callers behind it.

In a trial, a release after every canceled call without a `turn_id` restored the rate within a second. A caller that vanishes between two polls would still cost one term.
