# Backups and restores over a long link

## Problem

The goal: 70% of a link with a round trip of 60 ms, at most 1.1 times the data downloaded, and a follower within 10 s beside 100 MB/s of uploads.
`bench/backup` showed 22% and 2.1 times. The follower saved about 30 MB/s.

| Gap | Cause | Change |
|---|---|---|
| Files of 280 KB: 39 a second | Eight streams, each with three round trips | One memory budget instead of two counts: 256 such files, 32 packs or 8 videos. A snapshot lists `bodies/` once instead of probing each file |
| One large file | One part or range at a time, on one connection | Up to 12 further parts of 8 MiB, shared by all files. The first part needs no share, so no file waits for another |
| A restore downloads everything twice | It verified before it wrote | See below |
| Tables, segments, parts and the packs of moved bodies are read up to four times | Separate passes, and 256 KiB for each table | A cache of stored bytes below the encryption. A table's read fetches 65 KiB, and the pack's later read continues there |

## Verifying without a second download

| Option | Why not |
|---|---|
| Keep the verified files on the local disk | 300 TB do not fit, and download and writes would not overlap |
| Stage every body as an upload, and commit after the last | A lease for each object, and nothing survives a kill |
| Delete what was written once damage is found | It discards days of work for one file that the operator could replace |
| Check tables, pages, the log and the presence of each body first, and each body as it is written | Chosen for S3, whose usual fault is a missing file. The fence hides the partial state |

A restore that overwrites a prefix, or erases retentions or quotas, still verifies everything first. It downloads once only while the cache, half of the free space in `$TMPDIR`, holds the data.
A restore from a directory also verifies first, since nothing else checks that disk. So it reads the disk twice, and misses the goal where the disk is the limit.

## Measurements

One node, MinIO and encryption, on a shared machine of 32 cores with a load average of 20 to 90, and `GOMAXPROCS=4`. The link has 125 MB/s. The data are 548 MB, in shares of
2 KB, 280 KB, 4 MB and 100 MB bodies. Old and new alternated. The middle row has only the hold, the memory budget and the listing, and ran once.

| Build | Backup, s | Unchanged update, s | Restore, s | Downloaded | Maximum lag after 6 s of about 90 MB/s | Restore of that log, s |
|---|---|---|---|---|---|---|
| Before | 21.4, 20.2, 20.2 | 9.3, 9.3, 9.4 | 20.1, 19.6, 20.4 | 2.14x | 19.1, 14.6, 18.7 | 20.5, 18.8, 19.7 |
| Memory budget | 10.8 | 5.0 | 13.8 | 2.14x | 6.8 | 12.1 |
| All changes | 9.3, 9.2, 9.3 | 4.6, 4.5, 4.8 | 7.7, 7.8, 7.9 | 1.01x | 3.7, 4.5, 4.7 | 8.9, 8.6, 9.1 |
| The same on three nodes | 9.2 | 4.5 | 8.4 | 1.01x | 4.8 | 8.7 |

The process now takes 360 to 600 MiB instead of under 200, and up to 900 to replay a log instead of 500. Single runs with all changes:

| Data | Backup | Restore | Downloaded |
|---|---|---|---|
| 1 MB | 5.3 s | 2.7 s | |
| 1,348 MB, mixed | 15.7 s, 68% of the link | 14.5 s, 74% | 1.012x |
| 1,000 MB of 2 KB notes | 13.1 s, 61% | 12.4 s, 64% | 1.040x |
| 1,000 MB of 280 KB files | 13.3 s, 60% | 11.8 s, 68% | 1.006x |
| One file of 1,000 MB | 13.1 s, 61% | 10.8 s, 74% | 1.000x |
| 1,000 MB of notes, on a link of 25 MB/s | 46.2 s, 87% | 44.9 s, 89% | 1.040x |

The 800 MB between the two mixed sizes took 6.4 s to back up and 6.7 s to restore, which is the rate of the link. The disk allowed no larger run.

| Follower | Lag, median and maximum | Restore of its log |
|---|---|---|
| 98 MB/s, mixed, for 13 s | 3.0 s, 5.1 s | 56% of the link, 1.007x |
| 30 MB/s on a link of 37.5, for 40 s | 2.8 s, 4.2 s | 81%, 1.007x |
| Only 280 KB files; the writers reached 63 MB/s, for 19 s | 4.0 s, 6.0 s | 72%, 1.005x |

I expected to need overlapping segments. At 80% of the link the lag stayed bounded without them, since a late segment is larger and spreads its round trips over more bytes.

## What stands in the way

- A backup makes about 75 requests in sequence, and a restore about 30: the lock, and the checks that earlier bugs added. Caching their listings would save 3 s and touch every one of those checks, so I left them.
- The small bodies of a log go through the scratch database before the first write. That took 32 CPU-seconds for a log of 1,274 MB, with the cluster idle at first.
- The follower sees a body only at its commit. One of 1.25 GB therefore lags by 10 s on this link, whatever the code does.
- The proxy has no slow start and no loss, and no real S3 service was measured.
