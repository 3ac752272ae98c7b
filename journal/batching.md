# Batching, gateways and processors on one machine

Turns, batch intervals and the choice of gateway have since [changed](home-replica.md).

**Problem.** At the baseline a commit cost 1,700 µs of server CPU, and a third of that was in the kernel. A batch costs
about 14 messages, 6 syncs and 30 thread wakeups whatever its size. On these virtual machines a sync takes 100 to 200 µs
of CPU and waking an idle vCPU about 100 µs. Self-clocking batches (two in flight per gateway, the next at once)
shrink until that overhead has used every idle core.

All figures are single runs of 6 to 10 s on 3 nodes. They guided the choices; they are not the published comparison.
Runs of the same setting differed by up to 2x, so only large differences count.

## Pacing and one gateway

Pebble store, 300,000 objects, 6,000/s offered, on a busy machine.

| Change, each on top of the previous | p50 ms | p99 ms | Aborts | Server CPU µs |
|---|---|---|---|---|
| Self-clocking, three gateways | 20.1 | 85 | 13% | 2,085 |
| Paced: a batch every 2 ms and a read round every 1 ms under load | 10.9 | 41 | 7% | 2,128 |
| All transactions through the leader | 7.1 | 44 | 5% | 1,427 |

Pacing puts a timer on the path, which the starting design forbade. It applies only after a batch of 8 or more, so a
lone client never waits. It also lets a read round start before the previous one has returned, which saves up to a round
trip on a real network.

The leader is the transaction gateway only when it holds every shard. Plain reads stay spread over the nodes.

## Processors and interval

Page store, 1.5 or 2 million objects of 256 bytes, data on tmpfs so that the disk did not hide the rest, quiet machine.

| Setting | 20,000/s: p50, p99 ms | 30,000/s: p50, p99 ms | CPU µs at 20,000/s |
|---|---|---|---|
| 32 processors per node, 2 ms | 53, 337 | collapsed to 19,330/s | 551 |
| 12 per node, 2 ms | 6.6, 35 | 16, 134 | 445 |
| 32 per node, 1 ms, three gateways | 6.5, 94 | 15, 720 | 685 |
| 32 per node, 1 ms, one gateway | 7.2, 62 | collapsed to 22,030/s | 516 |
| Second series, generator on 8: 12 per node, 2 ms | 6.0, 39 | collapsed to 21,220/s | 447 |
| 8 per node, 2 ms | 5.4, 38 | 8.1, 66 | 394 |
| 12 per node, 1 ms | 4.3, 25 | 4.5, 35 | 431 |

Four Go processes that each believe that they own 32 cores starve each other, most of all during a collection. So
`quire dev` divides the processors. One millisecond won because a shorter attempt conflicts less, and p99 is a second
attempt. The first row of each series ran just after the load, when the virtual machine still faults in new memory, so it
overstates the gain. The collapses are explained in [overload.md](overload.md).

The second series also reads quiet folders without waiting for the local apply ([round-trips.md](round-trips.md)).
The mean read stage fell from 0.9–1.6 ms to 0.13 ms in local runs; its effect on p99 was not isolated.

## What failed

- **Zero-filling ahead of a growing log file.** In a probe, a sync into written blocks took 216 µs against 295 µs. In the
  cluster the Raft sync went from 703 to 658 µs, inside the noise, and the kernel's write accounting rose tenfold. Reverted.
- **`O_DIRECT`.** The probe showed 100 to 150 µs of CPU per sync against 137 to 143 µs buffered. Not built.
- **`GOGC=400`** changed nothing measurable with the Pebble store. **`GOGC=off`** was much worse, probably because every
  allocation then touches memory that the host has not mapped yet. The server adds 32 MiB of headroom per processor instead.

## Two milliseconds again

With deferred syncs, at 20,000/s on a busy machine, three alternating runs of 4 s: batches every millisecond cost 716, 522 and
488 µs of CPU per commit, and every 2 ms 521, 470 and 543 µs. Three of the six runs fell behind the offered rate. That decides
nothing, so the interval stays. The pipeline depth was not varied.
