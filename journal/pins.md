# Pins for 100,000 open snapshots

## Problem

All principals, the index builders and the collector shared 1,024 pins. The refusal was `overloaded`, which the client
retried in the background without telling anyone. With 1,500 open snapshots, `TestManyOpenSnapshotsDoNotFailADownload` saw
`snapshot_too_old` on a snapshot and on another client's download. It ran for 282 s, and takes 3 s now.

Raising the constant was not enough. The pins were one sorted slice in the watermarks, so each change copied it, each log
entry scanned it, each checkpoint candidate encoded it, and each heartbeat reply carried it to a node.

## Options

| Option | Verdict |
|---|---|
| The client shares one pin among its snapshots of a prefix | Not built. It does nothing for downloads, which each have their own prefix, or for callers over HTTP |
| Anonymous holds per version, as for upload leases | Not built. Without ids a pin cannot be removed, only left to expire |
| A table on the voters, and a bounded summary for all nodes | Chosen |

The table is three B-trees: by id, by expiry, and by range and version. The one by id is copy-on-write, so a checkpoint
candidate captures it in constant time and the checkpointer encodes it in the background. One entry removes at most 2,048
expired pins.

The summary has at most 256 entries. Above that it joins the adjacent ranges with the longest common prefix, so a tenant's
pins are joined with each other first. A wider range only delays reclamation, and is at worst one pin of the whole store.

| Building the summary of 100,000 distinct prefixes | Serial time |
|---|---|
| Two passes over the table, once a second (commit 56777f2) | 42 ms. The guess was 2 ms |
| A new pin extends it at once; a sweep of 128 extents every 50 ms builds its replacement (kept) | 1.1 ms per step |

A renewal takes 13 µs. These are single runs of `BenchmarkPins` on a busy machine. The sweep's cursor is replicated state, so
voters still agree on the watermarks. Its cost is that a removed pin holds back reclamation for up to two sweeps: by arithmetic,
80 s at 100,000 pins, and 2 s for a small table in an idle cluster.

## Limits

A principal has 125,000 pins. Memory needs a bound for the cluster too, but a shared bound is the original defect. So from
500,000 pins on, only principals that have 1,024 or more are refused. The system's pins have no limit. A prefix is truncated
to 128 bytes, which bounds the size of a pin.

The refusal is `too_large`, which clients do not retry. Pins are requested in the background, so the Go client returns it
from the next read. An HTTP download cannot carry an error after its header. Breaking the connection was written first and
then removed: a resumed download at the same snapshot would break again after 100 ms. It now continues, and asks again every 5 s.

Lease holds had the same defect, at 4,096 distinct epochs. A full list now joins a new hold with the adjacent one.

## On real processes

One run: `quire dev` with three nodes, a read window of 40 s, and a load average of 30 to 50 on 32 cores. Each snapshot had its own
prefix, whose key was then overwritten.

| Open snapshots | Read the old body | Refused | Another client's put, p50 and p99 |
|---|---|---|---|
| 0 | | | 3.1 ms, 10.3 ms |
| 100,000, after 70 s | 100,000 | 0 | 5.2 ms, 19.7 ms |
| 126,000 | 125,000 | 1,000 | 3.1 ms, 13.8 ms |

Each renewal is a log entry, so 100,000 pins add 5,000 entries a second. Batching them is the next step if that matters.
