# Outcomes

## Problem

Six hours at 25,000 transactions/s are 540 million outcomes. Every record needs a lookup first, all voters must agree
on whether an id is still known, and a resend must never be decided twice.

## When an outcome expires

Expiry by the time of the decision is wrong. In an idle cluster the version stands still, so the snapshot of an
aborted record stays valid after its outcome is gone, and a resend could commit.

An outcome instead carries the version that was current just after its decision, and is visible while that version
is at or above the outcome floor. The record's snapshot is at most that version. So once the outcome is invisible, the
snapshot is below the floor and the resend gets `outcome_expired`. The floor never passes the current version, so an
idle cluster keeps its latest aborts. Files are dropped later, and that timing changes no answer.

A generated id that arrives with another snapshot expires by the older of the two.

## Chosen ids never expire

That argument needs the snapshot. A chosen id that was resent without one, and every repeated idempotency key, got a fresh
snapshot and committed again after the retention. `TestCallerIDsOutliveTheOutcomeRetention` showed both.

| Option | Verdict |
|---|---|
| Refuse an id without a snapshot | It breaks `quire txn` scripts, and does nothing for keys, whose snapshot is always fresh |
| Keep only the ids that came without a snapshot | The Go client supplies a snapshot itself, so the server cannot tell them apart |
| Keep only commits | A key tries ids in order. If the abort of its first id expires, that id commits beside the second |
| Keep the outcome of every chosen id | Chosen. By `TestDiskCosts`, each costs a voter 30 bytes of disk; its filter takes 2 bytes of memory |

Runs that pass the outcome floor are rewritten without their generated ids, and merged until each is over twice the size of the next.

The upgrade needed care. Voters drop expired outcomes at different times, so making all stored ones visible would let them
disagree on whether an id is a duplicate. Chosen ids have their own floor, which follows the outcome floor in log entries of
format 1 and stops at the first entry of format 2. An id that had expired by then can still run once more.

## Storage

Pebble was considered and not measured. Its files would have to become durable atomically with the checkpoint, and
expiry by decision version matches no key order that also serves lookups. The store has its own sorted runs instead:
one per checkpoint, merged 16 at a time, dropped whole, and listed in the checkpoint file. A snapshot transfer copies
the files. By arithmetic, six hours are under 50 runs and each outcome is written three times.

| Id | Key | Bytes on disk | Disk reads for 50,000 new ids, one run |
|---|---|---|---|
| Generated | Embedded snapshot, 64 bits of hash | 19.0 | 0 |
| Chosen | 128 bits of hash, in a 16-bit Bloom filter | 30.0 | 49 |

The numbers are from `TestDiskCosts`. Flushed tables stay in memory until the conflict floor passes them, at most 12,
so a generated id that can still commit normally reads no file. Filters stay in memory: 1.1 GB if all 540 million ids
were chosen. Generated ids are shortened to 64 bits in memory too. Otherwise two colliding ids would differ on a
running voter and be equal on a restarted one.

The memory table began as a Go map, which took about 1 µs per record on a busy machine. Looking keys up ahead of
time did not overlap its cache misses. Linear probing over an append-only list has one miss per id, and that one can
be prefetched: see [conflict-history.md](conflict-history.md).

## Batching resolves

A resolve took a log entry of its own, at most 16 at a time per gateway, and a fleet resolved 9,500 ids a second after a
failure. Resolves now go through the gateway's batcher. They have their own queue: sharing the commits' batches would make
them wait for a blob group, and fail when none has a quorum or space, which is when clients need them. In simulation with a
2 ms one-way delay, 2,000 concurrent resolves through one gateway took 504 ms before and 9 ms after. It was not timed on real machines.
