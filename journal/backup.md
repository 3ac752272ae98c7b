# Backup format and resumption

## Problem

A backup must hold one version of millions of 2 KB objects and of 50 GiB bodies. It must resume after a kill, when its
pin (a 60 s lease) has usually expired, so the second run reads another version and has to reuse the first run's bytes.

## Options

Only the last one was built; the sizes for the others are estimates.

| Option | Why not |
|---|---|
| A file for each body | One create and one sync for each 2 KB |
| Content-addressed packs with a global index, and a separate catalog | Finds every duplicate, but the index needs 50 to 100 bytes of memory for each object, a restore reads packs at random, and deleted bodies stay until a compaction |
| Packs by key range with their table inside, and a file for each large body | Chosen |

A pack is one read request, one file and one restore transaction. Its name is the hash of its table, so no progress log
is needed: a resumed run lists again, cuts its packs where the saved ones begin, and keeps each file whose name comes
out the same. A changed pack takes its bodies from the saved packs that overlap its range. The cost: a small body that
moved to a distant key is read again, and small duplicates in different packs are stored twice.

The same mechanism gives `--replace`. It is not the default, because `backup` typed for `restore` against a new, empty
cluster would destroy the only copy. That was not enough: see [backup-retention.md](backup-retention.md).

A restore records itself as a marker key in the cluster. A file in the backup directory would fail on read-only media
and would not tell the cluster's users that objects are missing. Each transaction reads the marker and its own keys and
puts only the absent ones, which is both the resumption and the guard against replacing another client's write.

## Measurements

Three dev nodes with `GOMAXPROCS=1` on a busy machine (load average 17 to 24), 200,000 notes of 2 KiB, 410 MB.

The first version, with 8 workers and two client cores, took 1.6 s for the backup (the disk's floor is 1.7 s at
240 MB/s) and 16.3 s for the restore, against a floor of 6.1 s for the 1.47 GB that three nodes write. A 300 MB body
took 1.8 s and 2.5 s, beside 1.4 s for `dd conv=fsync` and 2.2 s for `quire put`. So the restore of notes was the gap.

Node 1 used twice the CPU of the others. My guess was gateway affinity: the first key of a transaction selects its
gateway, and that was always the marker. Wrong: the profile showed the index builder, which starts as one partition on
one node and shares its core with the commits. Alternating runs, each into a new cluster:

| Variant | Restore, s |
|---|---|
| Marker first, 8 workers | 15.6, 17.2, 14.3 |
| Marker last, 8 workers | 16.6, 16.7, 15.7 |
| Marker last, 32 workers | 9.8, 9.2, 8.9 |

The marker's position gains nothing here; it stays last so that a large cluster uses all its gateways. More workers
give the commits a larger share of that core. That moves index work after the restore and does not remove it: in a
later run text search was ready 9.6 s after a restore of 9.2 s. The client's memory was 528 MiB. Large bodies stay at 8
in flight, since each buffers several 4 MiB chunks.
