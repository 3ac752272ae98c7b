# Hot folders: a turn before the first snapshot

Homes, their turns and registrations have since been replaced by [folder leases](folder-leases.md).

Turns, batch intervals and the choice of gateway have since [changed](home-replica.md).

**Problem.** A folder transaction aborts if anything is written into its folder between its snapshot and its record. The
hottest folders get 10 transactions/s and as many inbound moves. On 300 machines an attempt took about 50 ms, p99 was 0.6 to
2.7 s and transactions timed out ([fleet.md](fleet.md)). The first turns ([overload.md](overload.md)) began after three
aborts and held back only the writers of the same gateway. On one machine 2 to 5% of the attempts aborted, so p99 was a
second attempt, and the folder of `quire-bench run --scenario hot-folder` reached 67% of its serial limit, against a
[target](figures-0.2.0.md#scenarios) of 70%.

## Options

| Option | Result |
|---|---|
| Choose the gateway by tenant, so that 95% of the inbound moves are local | Not built. A user with one top-level prefix would get one gateway |
| Turns on the leader, which sees every snapshot and record | Not built. It adds work per commit to the node that limits the cluster, and a record cannot leave its batch there |
| Ask the destination's gateway before the bundle write | Not built. It adds a sequential round trip to every commit |
| Wound-wait by snapshot age | Not built. A writer is almost always older than the readers that it meets, so it would abort them as before |
| A turn with the first listing, and writers that register at the folder's home beside the bundle write | Chosen; [the architecture](../docs/commit.md#contention) has the rules |

Queueing at the first read had been rejected because it serializes transactions that only read a shared folder. That is now
detected: four holders in a row that write nothing there switch the turns off, and a conflict of a writer switches them on.

Three details matter.

- **A read waits at most 100 ms, and is then repeated with its ticket.** One long call would be hedged to another gateway,
  or would hide a failed one.
- **The read round overlaps the wait.** The snapshot is the newer of its result and the predecessors' version, so a queue
  costs neither a read round nor a client round trip between a decision and the next read.
- **A batch never waits for a registration.** It replaces the record by an empty one, which the certifier has always
  ignored as malformed, and the commit joins a later batch. That happened to 3% of the commits on five local nodes at
  3,000/s, and to 9% in the simulation at 4.2 ms.

## Simulation

```sh
go test ./internal/gateway -run TestSimulatedLatency -simulate -simulation-seed 1 -v
```

The real nodes, client and workload run on a simulated clock, where only messages and log syncs take time. 60,000 objects,
1,500 transactions/s for 10 s, seeds 1 to 3. The namespace is small, so the folders are hotter than on the fleet, where 9% of
the attempts aborted at 10,000/s. No transaction timed out in any run, before or after: the fleet's timeouts did not
reproduce within 10 s.

3 voters, 6 gateways and 4 storage nodes, with syncs of 1.5 to 3 ms. Each row adds one commit to the row above.

| Round trip | Build | Aborts % | p50 ms | p99 ms | p99.9 ms |
|---|---|---|---|---|---|
| 4.2 ms | Before | 20.9, 25.5, 23.5 | 37.6–37.9 | 236, 280, 270 | 450–633 |
| | Turns | 1.7, 2.0, 1.7 | 37.5–37.7 | 123, 134, 135 | 223–265 |
| | [Six round trips](round-trips.md#hop-7) | 1.0, 1.7, 1.4 | 33.1–33.4 | 95, 119, 107 | 160–211 |
| | Late writers wait too | 0.5, 0.9, 0.5 | 33.2–33.4 | 93, 111, 102 | 146–199 |
| 7.5 ms | Before | 30.2, 33.6, 31.5 | 62.8–63.1 | 1,451, 1,810, 1,772 | 3,402–3,914 |
| | Turns | 2.7, 3.5, 3.0 | 62.9–63.4 | 382, 606, 507 | 706–1,100 |
| | Six round trips | 2.2, 3.0, 2.5 | 55.1–55.5 | 277, 336, 337 | 559–779 |
| | Late writers wait too | 1.2, 1.7, 1.4 | 55.3–55.8 | 251, 368, 313 | 415–791 |

Three nodes, with a round trip of 0.3 ms and syncs of 0.6 to 1.2 ms.

| Case | Before | After |
|---|---|---|
| 1,500/s: aborts, and p99 | 2.1–2.5%, 7.7–7.9 ms | 0.00–0.02%, 5.3–5.5 ms |
| `hot-folder`: share of the serial limit | 71–73% | 96–102% |
| Its aborts | 34–51% | 7% |
| The other transactions' p99 meanwhile | 4.8–4.9 ms | 4.8 ms |
| 256 clients without the cap, one seed | 6,382/s, 17.6% aborts | 6,543/s, 0.2% aborts |

The first version reached only 88 to 90% there, and raised the others' p99 to 6.4–6.7 ms. The deferred syncs were suspected,
but the stage times were unchanged. The waiting reads had raised the median call of the read connection, which sets its
[write pacing](transport.md). Repeating them on the bulk lane gave 97 to 101% and 5.8–5.9 ms. Returning a first read at once
if four others are queued gave the figures above.

**A wrong guess.** At first a writer waited only for a holder that had not reached its commit, which is enough to exclude
cycles. But the writer's bundle write starts half a round trip before its registration arrives, and 117 of 206 remaining
aborts were holders that had waited for nothing and were overtaken. A late writer now waits until the holder is proposed or
is blocked itself.

**No gain:** using the version that another gateway reports without confirming it in a read round. At 7.5 ms, p99 was 263, 319
and 296 ms against 256, 383 and 276 ms. It was one line, and was not kept.

## Real nodes, and the cost

Three nodes on tmpfs and a busy machine, 600,000 objects, 384 clients for 5 s, alternating: 17,499, 17,266 and 11,553/s with 9
to 13% aborts before, and 21,876, 17,758 and 12,171/s with 0.3 to 1.1% after. Only the aborts are outside the noise.

The first table had one mutex and a timer for each turn and write. It took about 27 µs per commit in a profile at 10,000/s on
that busy machine, and about 13 µs with 64 partitions that have one timer each (one profile each).

Pooling a commit's slices and buffers, and setting its deadline timer only when it waits, cut the allocations of `Commit`
outside its batch from 273 to 130 MB and from 957,000 to 458,000 objects. That is one simulated run of 16,400 transactions, and
includes the load before it. The effect on CPU time was not timed alone.

## What remains

- p99 is now the queue. A folder at 10 transactions/s and about 30 ms per turn is a third busy, so its p99 is about three
  attempts. Only a shorter attempt lowers it.
- The remaining aborts are holders that were blocked or dropped and then overtaken. Some are unavoidable: of two transactions
  that move files into each other's folders, one must abort once both have snapshots. The 7% of `hot-folder` match one such
  pair for each refill.
- With several gateways a commit costs three more messages, unless its destination has the same home.
- Turns on single keys, and the writers of a fifth folder, are not coordinated across gateways.
