# Failover without waiting for the failure detector

**Problem.** A paused storage node held transactions for 1.6 s, and a killed leader for 1.1 s. On a shared machine such figures drown in noise, so
`failovertest` runs the folder transaction on the simulated clock: round trips of 1.5 ms, a median of 11 ms, and a fault of a few seconds.

## Causes

| Trace | Cause | Change |
|---|---|---|
| First reads of 500 ms, commits of 300 ms for a whole second | The hedge came after 200 ms, and its gateway forwarded it to the same silent home. Every registration there took its own 300 ms timeout, while holding a turn | A caller that has heard nothing from a peer for 40 ms has it pinged. While the ping is overdue the peer is suspected: clients hedge at once, gateways choose other homes and stop waiting |
| Reads of 3.4 s at an isolated storage node | Its "turn pending" replies counted as successes, so it looked busy and was never hedged | It refuses turns once most voters are suspected |
| Calls went to an isolated leader for a second after the election | During the election hedges overtook both sound nodes, so the client avoided all three | The first probe of an avoided gateway is immediate. Later ones are at most 2 s apart, not 8 |
| No leader for 300 to 600 ms after a crash | The election timeout | A follower that has missed a heartbeat campaigns if the leader's port refuses connections |
| Rarely, no leader for 800 ms after a pause | A voter that had heard the leader later ignored the one pre-vote | Pre-votes are repeated at each tick, for one timeout |
| A further 350 ms after an election | A hedge took a second turn at the same home, which nobody ended | It first waits until its gateway has a leader |
| Queues of 1.2 s behind a node with 40 ms added | It was marked after 1.4 s | The window of round trips is 650 ms, not 1,100 |

A suspicion only steers requests that another node can serve. A first version also ended the broadcast of a prefix lock, which a test with a 100 ms link caught.
The ping timeout is 48 ms, or twice the slowest recent answer, so a distant or starved peer causes one false suspicion in 30 s.

## Results

The slowest transaction in ms, before and after, in one run each at 300/s. No transaction failed. "After" has the first four changes together.

| Node | Killed | Silent | Isolated | 40 ms slower |
|---|---|---|---|---|
| Leader of three | 614, 126 | 1,196, 778 | 2,294, 651 | 1,090, 1,090 |
| Follower of three | 30, 44 | 1,147, 115 | 1,139, 221 | 1,221, 1,139 |
| Dedicated leader | 586, 79 | 569, 428 | 453, 549 | 1,229, 791 |
| Gateway | 45, 40 | 244, 130 | 412, 233 | 1,245, 705 |
| Storage node | 53, 42 | 1,180, 201 | 3,916, 342 | 469, 459 |

The last three changes came later. At the test's 50/s, the worst of 25 runs was then 553 ms for a silent leader of three, 655 ms for an isolated one, and 655 ms
for a slow follower. A slow leader had a median of 561 ms and still reached 1,122 ms, so the test allows it 1.5 s. SIGTERM cost at most 125 ms, before and after.

## Not built

- **An election on suspicion of a silent leader.** It would save about 200 ms, but any stall of 150 ms would depose a sound leader.
- **Hedges without a turn.** They would bypass the admission of a saturated home.
- **A faster SIGTERM.** Its 2 to 3 s go to the handover of indexes, during which the node serves.

## On real processes

`scripts/benchmark-failover.sh`, three nodes at 800/s, one run at a load average of 29 on 32 cores: no failure. The slowest transaction took 120 ms at a killed leader, 465 ms
at a paused one, 62 ms at a paused follower, and 108 ms at a SIGTERM.

Forty nodes without roles had once failed thousands of transactions under `peak` at 1,500/s. That is still unexplained. Simulated at 100/s they failed none, and the slowest
took 512 ms. As processes at 300/s, at a load average of 54, they failed none either; the slowest took 1,327 ms, against 244 ms without a fault.
