# Election timeouts that adapt

**Problem.** With one zone of 300 nodes stopped, release 0.6.0 went through 60 Raft terms in 100 s. Status calls starved each leader, which is fixed elsewhere, but the timeouts
made it worse: they were a fixed 300 to 600 ms, a vote waits for a sync, and the ticker's goroutine runs ahead of the reader that has the overdue heartbeat.
With syncs of 700 ms, three real processes never elected a leader again.

## Options

| Option | Result |
|---|---|
| A longer fixed timeout | Rejected. A silent leader must be replaced within 1 s, and no constant covers syncs of 2 s |
| Tick the Raft library more slowly | Rejected by reading. One counter paces heartbeats, the quorum check and transfers, so a leader's heartbeats would slow down too |
| Double the timeout after each deposed leader | Rejected by reading. Three unrelated faults in 30 s would make the next failover take over 1 s |
| Voters exchange their timeouts | Not needed. Delays that all share are measured by each, and a leader that alone stalls should be replaced |
| The node owns the timers, and the library only paces heartbeats | Chosen |

`electionTimer` keeps the four highest samples of the last 15 to 30 s for stalls, syncs and round trips. A stall is a late tick of its own, or a silence of the leader or a quorum that ended.

| Timeout | Value |
|---|---|
| Silence of a leader or quorum | 300 ms; twice the highest stall, up to 540 ms; three times the fourth highest, up to 2 s. A stall over 2 s is a fault and does not count |
| A vote | That, plus two syncs and two round trips, not counting the node's own write. It doubles with each further vote without a leader, up to 10 s. A failed pre-vote doubles nothing |
| A stalled disk, which hands over and does not campaign | 2 s, or twice the fourth slowest sync |

Once a message is overdue, a tick counts only after a probe goroutine has passed the run queue and a poll of the network.

**What depends on these timeouts.** No safety property: reads are confirmed by a quorum, held votes by a positive answer, and the recovery rule, dormancy and the suspend limit
have their own constants. The confirmation of held votes had a timeout of 1 s, and now 10 s. A follower counts as live, and so keeps its log entries, for the adapted silence.
Calls to the leader still end after 2 s, so a failover at the longest timeout makes a client retry.

## Results

`TestSlowVotersNeedAtMostTwoTermsForEachEvent` simulates five voters, and counts terms in the 20 s after the onset of the condition, the isolation of the leader, and its return.
Paused voters stop for half of the time, with the given mean. The ranges are of 10 seeds before, 30 with the timers alone, and 50 with both changes.

| Condition | Before | Timers | Also, yielding |
|---|---|---|---|
| Syncs of 700 ms | 0; 27 to 28; 29, no commit | 0; 1 to 2; 0 | 0; 1; 0 |
| Syncs of 2.2 s | 0; 9; 9, no commit | 0 to 1; 1 to 2; 0 | 0 to 1; 1; 0 |
| Round trips of 500 ms | 0; 23 to 28; 22 to 28, no commit | 0; 1 to 4; 0 | 0; 1; 0 |
| Pauses of 100 ms | 0; 1; 0 | 0; 1 to 2; 0 | 0; 1; 0 |
| Pauses of 250 ms | 0 to 2; 1 to 2; 0 to 2 | 0 to 1; 1 to 2; 0 | 0 to 1; 1; 0 |
| Pauses of 500 ms | 0 to 7; 3 to 7; 2 to 8 | 0 to 2; 1 to 2; 0 | 0 to 2; 1; 0 |
| Pauses of 250 ms, syncs of 300 ms, round trips of 100 ms | 0 to 2; 1 to 13; 0 | 0; 1 to 2; 0 | 0; 1 to 2; 0 |

**A wrong guess.** Longer timeouts alone still split 28 of 30 votes under slow syncs: pre-votes wait behind writes, so all voters became candidates together, and a pre-candidate
yielded to a better one for only one tick. It now yields for one measured round, once in each term.

## Handovers

On real processes, five voters that all paused were marked for their disks ("18 ms, against 1.9 ms"), because a sync that spans a pause includes it. Such samples are now
discarded. A successor also handed over again after 10 s instead of 20, since it was elected before a heartbeat told it of its predecessor's mark. The transfer now carries the budget:
2 handovers in 50 s instead of 4, in `TestLeadersThatAreAllSlowHandOverRarely`.

These are single runs of 70 s, with 23 to 26 processes at 300 to 500/s, at a load average of 55 to 170 on 32 cores. The counts are terms.

| Event | 0.6.0 | Timers and yielding | Also, no paused sync samples |
|---|---|---|---|
| Pauses of 300 ms; the leader dies and returns | 4 | 2 | 1 |
| Pauses of 100 ms; a zone stops and returns | 1 | | 0 |

The goodput did not improve. The worst 5 s committed 89%, 66% and 88% of the offered rate in the first row, and 87% and 86% in the second.
Two more runs are void: the shell that had started them exited, and its SIGHUP killed the stopped voters.

## Not achieved

With 40 ms added to the leader at 300/s, the slowest transaction still takes 1.0 to 1.5 s in 20 runs. A window of 450 ms instead of 650 for round trips gave 0.8 to 1.4 s,
and marked healthy nodes in two tests, so it stays. The wait is in the queues of the busiest folders.
At the 50/s of `TestFailureOfOneNodeDelaysTransactionsBriefly`, 3 of 42 runs exceeded 1 s, with at most 1,147 ms, so that test still allows 1.5 s.

After a kill of the leader of three, 4 of 830 simulated runs had a transaction of 309 to 340 ms, above that test's 300 ms, although the election took under 90 ms in each.
None of 879 runs before this work had one, nor any of 346 just after it. [The cause](bugs/bug-leader-kill-leaves-a-registration.md) was in the folder turns.
