# Callers that give up stop a hot folder

Fixed. A model found it in a simulation, with folder leases and with the turns before them.

Callers without a `turn_id` or `timeout_ms` send 20 transactions a second to a folder that can commit 47. They ask for a term of 350 ms, give up after 250 ms, and never retry.
After one burst of 30 calls, none of the next 100 commits. `TestAbandonedWaitersStopNoHotFolder` covers it.

A gateway released the lease of a canceled call only if that was the first one. A waiter that gives up in a later poll stays in the queue, and gets the grant
unless it has been absent for a whole term. It then holds the folder for that term, which exceeds the timeout of the callers behind it.

A release after every canceled call without a `turn_id` restores the rate within a second. A caller that vanishes between two polls still costs one term.
