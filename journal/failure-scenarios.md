# Failure scenarios on real processes

**Problem.** The failure targets had been checked on a simulated clock, where catching up costs nothing, and by a script that sent only signals.

## The harness

`bench/failures` gives each node a network namespace, and routes between them. A routing rule drops a node's packets, or sends them through a TUN device that holds them for 40 ms.
A seccomp filter holds its syncs. A TCP proxy was rejected: it costs CPU without a fault, hides refused connections, and cannot tell TLS callers apart. The kernel had no netem.

The machine was shared, at load averages of 25 to 700 on 32 cores, and the host withheld up to a fifth of the five cores used. The capacity search ended at 385/s, although
1,000/s had met the limit a minute earlier. So the runs use fixed rates. Each figure is one run; the last ones are at the end. Their dedicated followers and gateways ran before the changes to searches below.

## A return was worse than a failure

With its first heartbeat a node was up, and got its folders back. Their reads then waited for its replica. The leader now lists a node as catching up from its return until it lacks
less than one heartbeat of commits, and routing treats it as slow. Lag alone was rejected as the trigger, since under overload it would move the load from node to node.

| Slowest transaction after the return; three nodes, 3,000/s | Before | After |
|---|---|---|
| Killed leader, follower | 1,335, 3,162 ms | 455, 401 ms |
| Paused leader, follower | 1,843, 1,286 ms | 778, 860 ms |

The load average also fell between those runs, from about 200 to 70, and they were not alternated.

After five minutes at 2,500/s a follower caught up in 46 s, but transactions took up to 3.5 s meanwhile. The guess was that serving the catch-up saturates the others. In a profile at 1,500/s, with one core
for each node, serving bundles took 3 to 4% of their time. They were 74 and 87% busy, mostly with the work of three nodes. Index partitions now stay where they are during a catch-up; that change was not measured by itself,
and it is not the whole cause: at 700/s a transaction still took 2.0 s just after the return.

## Searches and SIGTERM

| Simulated; 3 runs before and 20 after | Before | After | Change |
|---|---|---|---|
| Slowest search, builder killed | 2.3 to 2.4 s | 0.28 to 0.38 s | A closed port moves the partitions at once |
| Builder silent | 3.0 to 3.1 s | 2.1 to 2.2 s | The controller runs when a node goes down, and calls to it end then |
| SIGTERM | 1.8 s | 0.8 s | Passes every 200 ms while a node stops; the wait for the map to spread overlaps the handover |

Real stops still took up to 3.3 s on one core, which loads the index. **Not built:** answers from the standby. It has only files, up to 150 s old. A live one would double the CPU and memory of indexing,
and a failover on suspicion would move indexes at every pause.

## Outages of 4 to 10 s

A node calls an outage lasting after 4 s, so that it [refuses within 5 s](bugs/bug-late-refusals.md), and the client then gave up. The refusal now also says whether the outage is under 10 s old.
A client with discovery retries through such a refusal. One that is confined to chosen nodes fails as before. Dating the outage in the client was rejected, since an idle client cannot.

## Open

- A killed node replays two to three minutes of its journal before it serves. After a long load, one core needed 5.1 s to return from an absence of 10 s.
- After a restart of three one-core nodes, commits resumed in 6.0 s, but 160 transactions of the backlog passed their 10 s deadline. The first error named the queue for turn slots. That was not traced.
- With a downtime of 5 s added, on a much busier machine, commits paused for 10 to 16 s or more, and thousands of transactions failed.
- A paused leader stops commits for about 0.4 s. Where transactions were slow anyway, the slowest then took 1.3 to 1.8 s.
- Forty nodes without roles, under `peak` at 400/s on five cores, failed nothing with two followers or two storage nodes killed and paused at once. The thousands of failures at 1,500/s were
  not reproduced, and their cause is still unknown. There the five voters are also the only gateways, so [congestion](uniform-slowness.md) is the guess.

## Results on one machine

One run each, with 200,000 objects on a RAM disk and five cores of a busy, shared machine. Its noise hid the capacity, so the rates are fixed; the p99 without a fault was mostly 20 to 70 ms.
The cells are the slowest transaction in ms, by the role of the failed node. Bold figures miss their target. Every audit passed.

| Scenario | Three nodes, 700/s: leader, follower | 14 nodes, 800/s: leader, follower, gateway, storage |
|---|---|---|
| `kill` | 213, 219 | 162, 42, 57, 116 |
| `pause` | 360, 305 | 483, 119, 157, 164 |
| `isolate` | 504, 463 | 457, 96, 229, 399 |
| `long-absence` | **2,048** for the leader, which caught up in 25 s | Not run |
| `restart-all` | **160 transactions failed**; commits resumed after 6.0 s | 6,423; commits resumed after 3.8 s |
| `rolling-restart`, `rolling-upgrade`, `rotate-key` | 246, 231, 119 | Not run, **332**, 148 |

After 10 s, nodes caught up within 2.4 s; in another run, one needed **5.1 s** to replay its journal. The status named each slow node within 2 s. The p99 after 3 s, as a multiple of the earlier one:

| Scenario | Three nodes | 14 nodes |
|---|---|---|
| `slow-network` | 1.1, **2.1** | 1.4, 1.2, 1.2, 0.9 |
| `stutter` | 1.0, **2.0** | 0.9, **3.0**, 0.4, 0.9 |
| `slow-disk` | **1.8**, 1.3 | 1.2, 1.0, 0.9, 0.9 |

Searches in the partitions of a paused or cut-off node wait for about 2 s, and then for the standby to load them. After a crash they wait only for the load.
