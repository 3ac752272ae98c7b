# The history checker

## Problem

Nodes fail under load, and the record of what clients saw must be checked against every promise, for millions of
operations, by logic that the server does not share. All figures are from a shared, busy 32-core machine.

## Options

| Option | For | Against |
|---|---|---|
| A search for a linearization (porcupine) | Trusts no version | Exponential in the number of concurrent and unknown operations. It cannot say whether an abort was justified. Not built |
| Cycle detection on list appends (Elle) | Trusts no version | Needs its own workload: moves, recursive deletes and delimited listings do not fit it. Not built |
| Replay in commit-version order | O(n log n), exact for any operation, names one line | Must learn the outcome of every request |

Replay was chosen. The store promises serializability in version order, so the versions are a witness that only has
to be verified, and resolve gives every unknown request an outcome.

## Decisions

- **Dependencies are recorded as queries, not ranges.** The checker derives gaps and first keys from its model. Had it
  recorded the client's ranges, a wrong range would agree with itself.
- **An id has a set of possible causes.** Concurrent resends with different snapshots get identical replies, so one
  request that was entitled to the outcome suffices. Different writes under an undecided id would make the effect
  ambiguous. The clients never send them, and the checker reports a history that does.
- **An abort has no version.** Its upper bound is the lowest version whose transaction was first sent after the
  abort's reply. The same bound checks real-time order.
- **The clock is max(now, previous + 1 ns).** A bubble's clock stands still while goroutines run, and equal times
  would hide real-time order.
- **Two passes over the file.** Reads are not kept. 2 million operations, half of them commits, take 37 s and 1.6 GB
  on 8 cores. It was not optimized further.

## Planted defects

Each was compiled in with `go test -overlay`, so none is in the source.

| Defect | Caught by |
|---|---|
| A holder acknowledges a bundle before its sync | Power loss at acknowledgement, on 1 and on 3 nodes: the object is unreadable |
| The same for a chunk | The same test on 1 node. The one run on 3 nodes passed |
| The Raft log acknowledges before its sync | The same test, on 1 and on 3 nodes: the commit is gone |
| The certifier skips ranges | Random faults, both seeds: 85 and 148 violations, the earliest all `read_set` |
| The certifier ignores earlier outcomes | The resend test; random faults: `one_outcome`, `id_reuse`, `dense_versions` and others |
| A leader serves fresh snapshots without ReadIndex | The paused-leader tests, real and simulated: `fresh_snapshot`. Two seeds of random faults on 3 nodes passed |
| A replica does not wait for the requested version | Random faults, both seeds: 8 and 3 violations of `snapshot_read` |
| Small bundles travel in the record | The marker test |

## What failed

- **Power loss on an in-memory disk proves little.** A sync takes no simulated time, so it finishes before any reply
  crosses the network. With instant syncs, the first defect above passed on 1 and on 3 nodes. Log syncs now take a
  log-uniform time of up to 32 ms. Pebble's files are not delayed, since a goroutine that waits for a mutex stops the
  bubble's clock.
- **A simulated node cannot be paused**, because a bubble has one clock. It is cut off instead, and its timers run.
  One test therefore uses SIGSTOP on real processes.
- The first checker required every read of the whole store to follow the last commit, which rejected a correct read
  during an outage. Now each is checked at its version, and at least one must include the last commit.

## Found in the product

A gateway that was cut off from every blob group took more than 5 s to refuse a commit with a body by reference: the
chunk write retried for 3 s and then waited for its last dial. It appeared only on 12 nodes with the five voters on
one side, because there the leader still answered and the request got that far. Chunk writes of a commit now have a
4 s timeout.

No run found a wrong answer or a lost commit: 100 simulations of 30 s and 40 of 3 minutes on 1, 3, 5 and 12 nodes,
and one run of 15 to 50 s with real processes on each of these sizes.
