# Admission by measured delay

**Problem.** [At full size](full-size-0.6.0.md), 100,000 offered transactions a second gave 14,464 commits. Nothing bounded the work in flight. A client's 1,280 slots expired after 50 to 100 ms, so they
bounded only a rate of over 10,000/s for each client. A gateway queued 131,072 operations, and stored their bundles before it waited for the leader. A queue's timeout was `unavailable`, which no budget covered.
Every transaction that overlapped an unknown outcome resolved it again. HTTP callers with a timeout of 250 ms never recovered from a pause of 3 s.

**Design.** One type, `admission.Controller`, is the entrance of each Go client and of each node. It is the existing fair queue with a capacity that follows the latency of small commits.
Both have the same target, and the client's measurement includes the node's queue, so the excess ends up in the client, before its snapshot. No protocol changed.

| Question | Choice | Rejected |
|---|---|---|
| Which latency | The commit call | The whole transaction: it includes the caller's function and the wait for a folder, so one busy folder would throttle the client |
| Which statistic | The fastest fifth of a round | The median. In the model with pauses 80% of the time, it hovered at the target and left a backlog of 3.5 s |
| Target | 1.5 times the base, plus 40 ms | A fixed one: the fleet's commits take 25 to 60 ms without any queue, by the day |
| The base | Follows the latency while nobody waits. At the least limit, 32, whatever is measured | A minimum over time, which takes a slower host for a queue until it expires. Probing for the effect of one client's own window, which has none among many clients |
| When to reduce | After 500 ms without a fast round, or at once if most work is lost | After one slow round; see below |
| Order | By arrival. Newest first once over 15% of the callers give up, or the oldest has used half of its time | Newest first after a fixed delay, which starves callers in a closed loop although none gives up. Refusing at once, since callers that retry at once then spend the processors on refusals |
| Work that blocks | Stops counting after 250 ms or two medians | Counting it to its end: nested transactions would deadlock, and a dead shard would keep out the others |

**One budget** of 5% pays for hedges, for every retry after a reply, and for the repetition of a refused transaction. A retry that succeeds is refunded, or the backlog of an outage would drain at a twentieth of the
cluster's speed. It replaces the client's retry slots and its budgets for each node. A resolution now runs once, outlives its callers, and is shared.

## What failed

- **Deleting `backlog.go`.** The controller did not replace it: behind saturated turn slots, 444 of 3,500 transactions of an outage's backlog failed. Only the refusing home tells which waiters compete. It stays until turns leave the homes.
- **Admitting an HTTP put at its commit.** The script with retrying callers passed once and then failed twice, at under 10 of 1,000 puts/s: each attempt had already paid for two reads. A put now enters before them.
  It then recovered within 2 s in one run, and reached only 250/s in another, in which the node got 60% of a processor. A connection costs about 220 µs before any admission, and those callers open 2,700 a second on each node.
- **Reducing after one slow round.** With all five voters paused half of the time, 300 nodes committed 12,500 to 21,800 of 25,000/s. The slowest waited in the client's queue. Neither the model nor a simulated cluster at 600/s
  reproduced that, so the cause is inferred: while callers waited the base could only fall, so each lucky round lowered it and the next one throttled again. It is now constant while they wait.
- **Regrowing from the least limit.** In the model, 200 ms added to every call left a backlog of 3 s. A new base now restores the initial limit at once.
- **A new base whenever the least limit is slow.** Four controllers at one bottleneck then raced: the one with the lowest target starved, took the others' latency as its base, and starved them in turn, until nothing met its deadline.
  A latency within 1.7 times the target now raises the target only to that latency. In the worst case of the model it still creeps, from 66 to 105 ms in 15 s.

## Results

| Model, 2,000/s of capacity, 6,000/s offered | Goodput from the fifth second | 5 s after the overload |
|---|---|---|
| Deadlines of 250 ms, known or not, one or four controllers; deadlines of 4 s | At least 90% | All succeed within twice the base latency |

[The runs on 300 nodes](full-size-outages.md) have the rest. They measure the controller together with the shared status and the generator's new order, not alone.

**Not built.** A framed commit carries no deadline, since nodes of 0.6.0 refuse unknown fields. Its cancellation reaches the node, which then drops it before storing. A read in a turn has `timeout_ms`.

## HTTP callers that retry at once

2,000 callers put 1,000 objects/s to three nodes with one processor each, and retry after 250 ms on a new connection. After a pause of 3 s that is 8,000 connections/s.
Accepting, parsing, answering and closing them takes about half of a node's processor, the leader's accept queue fills, and each hop of an admitted put waits behind them.
0.6.0 then commits 8 puts/s. These are the puts/s in seconds 25 to 35, with two to four runs side by side on one machine:

| Variant | Puts/s of 1,000 |
|---|---|
| The code of f277e383 | 466, 104, 342, 213 |
| No response to a caller that has left | 32 |
| Also: a yield after each accept; a sleep after 8 or 16 | 104; 50, 19. The accept queue then holds only expired requests |
| No such response, and closed connections are dropped at the accept | 350 |
| The body is copied before the admission, so that net/http notices a departure, with or without the above | Full recovery in five runs, within 3 to 12 s; 79 in the sixth |
| The admission follows the fresh snapshot and the body | 115, 139, about 700 |
| The body, the admission, then the snapshot, which a slow body starts earlier | 44, 0, 78, 152 |
| The same with a least limit of 128 | 277, 224 |

The system is bistable: the callers' backlog shrinks only above 1,000 commits/s. In two failed runs the load generator itself used 2 to 2.6 of its 3 processors, so it may add to the late decline.
**None of these variants was merged.** I had blamed the connections, and had not traced the limit. A failed S3 test then showed that [a new base latency restored the initial limit](bugs/bug-new-base-repeats-the-collapse.md) in the middle of a recovery.
With that fix, three runs of three recovered fully, 3, 16 and 7 s after the pause. They ran one at a time on a busy machine, so they are not comparable with the table, and no run tried the old code beside them.
