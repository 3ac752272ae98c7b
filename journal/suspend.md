# Suspends and machine snapshots

## Problem

The recovery rule ran only at a start. A revert to a machine snapshot with memory is a rollback without a start: in an emulation, with
one voter lagging and the leader down, the reverted voter helped to replace an acknowledged entry. Go's monotonic clock also stops during a
suspend, so the 5 s lease on stated versions could outlive a forced recovery. A search for `time.Since` found two more ages of that kind:
the 3 s for which a node accepts a revoked token, and the 1 s for which it reuses a log time.

## The clock

| Option | Verdict |
|---|---|
| `CLOCK_BOOTTIME` | Counts a suspend, but Linux only, a system call in `x/sys`, and outside the simulated time of tests. It shows nothing if a hypervisor restores it |
| A hypervisor's generation id | Exact where it exists. Not built: nothing here could test it |
| The larger of the monotonic and the wall-clock difference | Chosen. One `time.Now` has both. A backward step is ignored, and a forward step only ends a lease early |

## The voter

Every input passes through `runLocked`, which compares the clock with the node's last activity before it steps Raft. A check in the ticker would
race with a vote request that waited in the socket. The answer of a read round's witness takes no lock, so it has the same check.

After a gap of over 5 s the node steps down, draws a new incarnation, discards the query round in flight, and recovers in place. Exiting would be
simpler, but would turn each clock correction into a crash. With a leader, the recovery causes no election.

The limit is a judgement, not a measurement. A pause cannot be told from a revert, so with one of three voters dead, a longer stall of another
stops the cluster until the dead one is replaced or `cluster recover` runs. A lower limit makes that common on an overloaded machine. A
snapshot that is taken and restored within 5 s is unlikely.

## Limits

No real hypervisor was used. The tests open a voter on an old image without recovery, and step its wall clock. If a hypervisor restores both clocks,
the gap shows only when the wall clock is corrected. A blob holder polls for a gap every 250 ms, and then treats its groups as damaged.
Until that poll it still counts as a verified source.
