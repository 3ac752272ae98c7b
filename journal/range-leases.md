# One queue of range leases at the leader

**Problem.** Each starvation had added a mechanism: exclusive turns, turns on keys, [prefix locks](bugs/bug-H8-recursive-move-livelock.md) at every node,
[lock periods](bugs/bug-H8-overlapping-locks.md), [barriers](bugs/bug-H8-disjoint-locks.md), priorities, and [retry groups](bugs/bug-L13-commits-without-an-id.md) with turns of their own.
No node saw all waiters, so every rule was a timeout. A function of over 8 s lost every conflict, a move gave up behind 15 holders, and commits without an id got 503 and wasted versions.
The [guard against late transactions](bugs/bug-late-transaction.md) had cut blind writes of one key to about 250 a second.

**Design.** Every record passes the leader, so the leader keeps the leases as soft state (`ordering/rangelease`), and removes blocked records from each entry.
Their gateways wait in the same queue, and propose the stored record again. Without a lease the cost is two mutex operations and one channel per entry, and nothing per record.
With leases elsewhere it is one binary search per written key.

## Decisions

| Question | Choice | Rejected |
|---|---|---|
| Who computes the ranges? | The gateway signs those of the aborted record, tombstones included, and the client hands them to `TakeTurn` | The client's planner: 180 lines of guesses that escalated over 8 attempts |
| Order | Arrival, but a shorter kind goes before the next lease of the kind that blocked it | Strict arrival order, on paper: behind eight functions of 6 s a put would wait 48 s |
| Consecutive long leases | A cooldown of an eighth of the hold | None. Each caller then got one write per lease, and puts that a client had queued for one key timed out |
| Does a waiter block records? | No, only a holder | Blocking would stop all of `acme/` while a move of it waits for one subfolder |
| A holder writes outside its lease | It waits with its lease, and passes later holders that wait too | The older holder always wins: a stream of small ones would abort a slow one forever |
| A proposal that may already be in the log | Its resend passes all leases | A third outcome, "blocked or committed" |
| A folder transaction that lost | A fast one first retries at the head of the folder's queue. Otherwise it takes that turn, then the lease | The lease alone, on paper: it aborts the turn's holder, which takes a lease and aborts the next. A lease for every retry: see the table |
| How long does a client renew? | Four times its last attempt | Always 30 s: a function that writes into its own lease through another call would block itself that long |
| A principal over its memory share | It runs without a lease. Its records passed, until [H37](bugs/bug-H37-slow-transaction-starves.md) | A refusal, which would make an advisory mechanism fail commits |

## Guard groups

Blind writers that are granted together get one guard version and a random group id. Each call began before the grant, and sent the id after it. So no member's write began after
another member had given up, and they may replace each other. The certifier exempts exactly the writes with that id and version, from a small table beside the conflict history.
It does not know of leases, and the argument does not need them to be exclusive.

Rejected: holding the members at the leader for one entry, since all would wait for the slowest; and a guard version in the future, which a later write could precede.

A commit without an id now uses the same guard, with its tombstones as guard ranges. It keeps its id, snapshot and stored bundle, and needs no record to validate its reads.

## Results

Commits per second on one key, from one client to three processes. Three alternating runs of 2 s on a machine with a load average near 70.

| Callers | Before | After |
|---|---|---|
| 64, blind `Transact` | 48, 82, 251 | 845, 2,153, 2,502 |
| 1,000, blind `Transact` | 60, 163, 203 | 3,809, 7,293, 6,817 |
| 64, `Put` in write groups (unchanged) | 3,003, 4,071, 5,587 | 3,609, 5,579, 7,528 |
| 64, read and write | 58, 40, 235 | 82, 143, 175 |

A blind transaction sends and stores its writes twice, since only its running caller may set the new guard. So 64 callers reach a third of the rate of `Put`.
The last row was first lower in all three pairs. The suspected cause: a blocked record waited until its blocker was applied. It now follows it directly.

`TestSimulatedLatency`, seeds 1 to 3:

| Build | `single-hot`: share of the serial limit | `slow-load`: p99 ms |
|---|---|---|
| Before | 87%, 89%, 85% | 177, 216, 194 |
| A lease for every retry on a folder | 87%, 93%, 87% | 187, 231, 211 |
| A fast function first retries with only its turn | 90%, 90%, 88% | 180, 194, 183 |

`quire-bench run --scenario hot-folder --rate 300 --duration 4s` gave 247, 272 and 272/s (86 to 89%) before, and 268, 292 and 212/s (92 to 107%) after. The slow client finished, and all audits passed.

Outside `ordering`, the code is 940 lines shorter. The queue, its driver and the guard add 850.

## Wrong guesses

- The cooldown was thought to cover a client's queued puts of one key. In 3 of 13 runs of 500 moves, one still timed out behind a put that waited for leases. It now leaves that queue instead of failing.
- The property test found that the first queue marked only one of the members that a newcomer shared keys with.
- Two tests seemed to show faults, and had wrong premises. In one, a dial of 200 ms put a "late" delete within the request's first second. In the other, the sudden link delay made the leader
  hand over during the load. Both now prepare first, and the second still fails five runs of five with the earlier code.

## What remains

- Write groups and the key queues of each process stay. S3 and conditional HTTP writes read their key, which no guard group allows. The first record of a write group now validates the
  reads of all, ranges included, so unconditional S3 puts, copies and deletes share one (`TestBurstOfAlternatingPutsCopiesAndDeletesThroughSeveralGatewaysCommits`).
  A write whose effect depends on its predecessor still runs alone: one with a condition, or one that adds or removes a bucket's marker. A lease would not help, since the wait for it must count as a stall too.
- A commit without an id that takes over 1 s, by any cause, still gets 503 if its key was written meanwhile. With round trips of 104 ms, contended ones were granted after up to 0.94 s.
- A waiter whose caller has vanished is still granted, and blocks its keys until its term ends.
- Each event walks the queue, which is therefore bounded at about 4,000 leases. Further writers [wait outside it](bugs/bug-H37-slow-transaction-starves.md).

## A canceled commit kept its lease

`TestCommitsResumeWithMinorityKilled` sometimes saw no commit for 1.3 to 1.7 s. In one history, a recursive delete had been canceled after 1 ms just before; the other had a canceled commit too.
The gateway kept such a lease for a resend, and a release could also overtake its request. Now the gateway releases it, and the leader ends a lease whose first call is canceled.
`TestCanceledRecursiveWriteLeavesNoLease` showed a delay of 1.6 s before. The fault test failed too rarely to confirm that this was its only cause.
