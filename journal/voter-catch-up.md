# A voter that stayed behind

A leader that was paused for 10 s under load was still behind minutes later.

A paused voter finds its queued heartbeats when it resumes, and answers each. While the leader probes a follower, the Raft library sends a new probe for each
heartbeat response, and each probe carried the same 1 MiB of entries. The copies queued ahead of useful appends. The leader now drops the repeats.

In a simulation with a delayed network, the returning voter received 215 MB for a log of 135 MB before, and 135 MB after. The simulation caught up in both cases:
it shows the waste, not the state that never converges.

On [medium](home-replica.md), offered 17,000/s, the leader was paused for 10 s. It was about 116,000 commits behind near the end of the pause, and status showed no lag
about 3 s after it resumed. A paused node of the three-node cluster took 2 to 4 s. Both are single runs.
