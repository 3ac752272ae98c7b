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

A generated id that arrives with another snapshot expires by the older of the two. A chosen id can run again after
retention, with a new snapshot.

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
