# Other work must not starve a voter

These are the remaining ways in which logging, leases, the feed and the disk monitor could stop or slow consensus. [Elections](adaptive-elections.md) have their own entry.

## Logging

A stalled reader of one node's standard error stopped all commits at the next election, since the new leader logged under the consensus mutex. A closed pipe killed it with SIGPIPE.

| Option | Result |
|---|---|
| Only move the calls out of the mutex | Insufficient. The ticker or a connection's reader would block instead |
| A handler that formats records on another goroutine | Rejected. Attributes may change meanwhile |
| Ignore SIGPIPE | Rejected. Child processes inherit that |
| One queue of 1 MiB of formatted lines, a handler for SIGPIPE, and records held until the mutex is released | Chosen. Both reproductions pass |

A process that is killed loses the lines in its queue. `quire watch` and other commands whose output is their result still end on a closed pipe.

## Range leases

The scan of the lease queue held the mutex of appends, and once took 18% of the leader's CPU. Skipping the check during a scan was rejected, since it would let writers
starve a holder. Appends now consult a `rangelease.Gate`, a copy of the holders that each scan replaces. The gain was not measured.

## The feed

| Cause, by reading | Change | Effect with 5 voters and 300 subscribers |
|---|---|---|
| All subscribers of a silent or slow relay went to the next voter by id | Each has its own order of substitutes | 100 at each of three, instead of 150, 75 and 75 |
| Slow voters were excluded regardless of the load | They stay while the others would have over 100 subscribers each. The leader serves only beside a single overloaded follower | With two slow, three relays instead of two |
| The relay was the id modulo the number of relays | Each node has a fixed voter, from cluster version 7 | A loss moves at most 35% of the nodes, instead of 75% |
| A ping that was 48 ms late changed the relay at once, and each change sends all ranges | It only reorders fetches. The relay changes through the rate-limited substitution | Not measured |
| Backlog scans had no bound on concurrency, and were hedged after 50 ms | They take a quarter of the processors, in pages of 32,768 commits, and are hedged after 1 s | See below |

The limit of 100 is an estimate: at 25,000/s, a follower with 74 subscribers was half idle. It ignores the commit rate.

Fifty subscribers with 500 ranges each scanned 200,000 commits on four processors, in three alternating pairs of runs on a busy machine:

| | Longest wait of a goroutine in the run queue, ms | Until all had finished, s |
|---|---|---|
| Before | 231, 141, 147 | 0.83, 0.81, 0.83 |
| With one slot | 1.2, 1.5, 1.4 | 3.2, 2.8, 3.0 |

So a slot scans 3.3 million commits/s. Two slots give each of 33 returning subscribers eight times the rate of 25,000/s.

These were read and left unchanged. A returning voter is no relay while it catches up, and gets its entries from one goroutine within a window of 16 MiB, or a snapshot in single pieces.
A paused subscriber gets frames for at most 4 s or 8 MiB. A dead peer is dialed at most four times a second.

## "The disk is stalled"

An operation that the device has completed still waits for a processor, while a timer wakes the monitor ahead of the run queue. With a run queue of 400 ms, a sync that never
blocked counted as stalled in 5 of 5 runs. The monitor now yields up to four times before it counts a poll, and reported no stall in 15 runs. A real stall is still found, later by those turns.
