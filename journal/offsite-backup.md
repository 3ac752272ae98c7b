# Continuous backup to S3, and the restore of one prefix

## Problem

A backup was a local directory of snapshots, and restored only whole, into an empty cluster. The goal: an encrypted copy elsewhere,
at most 10 s behind at 5,000 commits/s, from which one tenant returns as of any instant. Figures marked "estimated" were not measured.

## Storage

| Question | Options | Choice |
|---|---|---|
| One implementation | S3 behind Pebble's `vfs.FS` would fake renames, appends and syncs. A restic repository is no library, and old backups would need a second reader | An interface of whole files, under the existing format. Only a plain directory resumes within a body |
| Updates | A local update reads every file, to repair it. On S3 that would download the backup each day | A remote file is trusted once its `Content-MD5` has passed; an update reads only tables and outcome pages |
| Lock | Conditional puts, which some servers ignore | Each writer puts its own object and lists the others. A successor waits until it has seen no renewal for 15 s |
| Encryption | Server-side: the provider has the key. The cluster key: rotating it would lose the backups | age, with a key of its own. Digests in file names are encrypted too, or they would confirm a guessed file |
| Credentials | The SDK's default chain ends at the instance metadata address | That step is off unless the operator turns it on |

## The log

Repeated snapshots cannot follow: each lists every key, and under the standard workload nearly every pack changes. So one watch
writes a segment each second. A folder transaction moves six notes of 2 KiB and rewrites a manifest of 512 bytes.

| Bodies of moved objects | Cost at 5,000 commits/s |
|---|---|
| Read and store them again | Estimated: 30,000 reads and 60 MB each second |
| A set of the saved digests | Estimated: 2 GB for 60 million objects, and a scan of the backup at each start, while bodies expire |
| The watch names the source of a move, and the log stores no body | Chosen. No state: the body was live one version earlier, so the chain has it. Measured: 0.84 KB for each commit |

A manifest may change ten times within a segment, so one read at the segment's end misses bodies. One read for each commit is 5,000
calls a second. `planBodyReads` defers all reads until a commit replaces a pending key, which needs the fewest versions.

The log runs beside a snapshot, since a long one outlasts the change journal. At first a failed snapshot ended the log too. One
lost body would then have restarted both every 2 s, and left new packs each time.

The lag uses no commit time, which would depend on two clocks and stand still on an idle cluster. The backup samples a fresh
version four times a second, and reports the age of the last sample that it has saved.

The journal has no transaction ids, and an export of outcomes scans all of them. A restore from the log therefore refuses undecided
chosen ids, like one of a backup without outcomes. An id hash in the bundle's fields would end that for commits.

## Restore

A replay folds the log into a temporary Pebble database, searches parts and packs for the bodies that are still needed, and derives
packs for the existing restore. Sending each commit to the cluster instead would take as long as the commits took, and cannot restore one
prefix, since files move in from others. A prefix needs no marker key: its [fence](bugs/bug-W21-partial-restore.md) keeps other writers out.

Manifests, segments and their commits end with tagged fields, and a commit keeps its time, principal and the sources of its moves, for
a later restore of retained history.

## Measurements

All ran on a shared machine of 32 cores with a load average of 55 to 100.

`--verify` of 300,000 objects and a synthetic log of 2.4 million changes, alternating, with four cores:

| Variant | Seconds |
|---|---|
| First version | 24.3, 25.1, 23.1 |
| Changes combined and sorted in memory first | 29.3, 22.5, 23.2 |
| The same, and a lock for each digest's first byte instead of one | 16.4, 21.4, 18.8 |

I expected sorted inserts to help, since inserts had a quarter of the profile. They did not, and were removed. At 5,000 commits/s a replay thus takes
about half as long as its log did, which is why a snapshot follows once the log outgrows the last one.

Three dev nodes and MinIO, encrypted, with two cores for each process unless stated; single runs of the folder transaction:

| Run | Result |
|---|---|
| Snapshot of 102,039 objects, 206 MB | 2.6 s, 304 MiB |
| Following 778 commits/s, all that the cluster got on that machine | Lag p50 0.9 s, maximum 2.1 s; 117 µs of CPU for each commit; 101 MiB |
| Restore of both into one node; of one tenant of 4,458 objects | 15.3 s, 758 MiB, with equal keys and digests; 2.1 s |
| SIGKILL at 390 commits/s, with a snapshot every 8 s and `--keep 2` | The lag rose to 16.2 s, for the lock. No gap, and an equal restore |
| Three cores, 204,085 objects, 5,000/s offered and 4,000/s committed for 40 s, with a snapshot meanwhile | Lag p50 1.1 s, maximum 3.0 s; an equal restore in 28.7 s |
| Four cores, 5,000/s offered and 4,894/s committed for 30 s, without a failure | Lag p50 1.0 s, maximum 1.8 s; 80 µs for each commit; 170 MiB |

Not measured: a distant S3 server, and what following costs the cluster's capacity.
