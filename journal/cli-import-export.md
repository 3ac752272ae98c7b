# Import and export

## Problem

A tree of 11,478 small files (the Go source, 128 MB) and files of 300 MB must go in and out in bounded memory. A bad name should not be discovered an hour into a transfer, and a failure must not leave a file that looks complete.

All figures are from a 3-node `quire dev` cluster on one 32-core machine that was busy with other work (load average 8 to 30). They are a guide, not a benchmark.

## Two passes instead of a list

Validating while transferring finds a bad entry late. Collecting all entries first takes memory in proportion to the tree. So each direction reads its source twice: one pass validates, one transfers. A repeated import of the unchanged tree, which is both passes plus hashing, took 0.8 s, so the extra pass is cheap. The check for a key that is both a file and a directory needs only a stack of the accepted keys that are prefixes of the current one. Comparing with the previous key is not enough: `a.txt` sorts between `a` and `a/b`.

## Parallelism

Import of the tree in batches of up to 128 files or 4 MiB, three alternating runs each:

| `--parallel` | Seconds |
|---|---|
| 1 | 3.14, 2.14, 2.83 |
| 4 | 0.97, 0.84, 1.17 |
| 16 | 0.54, 0.62, 0.97 |

16 is the default. Peak client memory was 165 MB for the tree and 65 MB for the 300 MB file, which took 2.0 s in and 2.1 s out. Other batch sizes were not measured.

## Syncing exported files

| Export of the tree | Seconds |
|---|---|
| Sync each file, then rename | 2.82, 2.36, 3.30 |
| Rename without a sync | 0.36, 0.52, 0.62 |
| `cp -r`, for scale | 1.25, 1.25, 1.24 |

The sync makes the export five times slower, about 0.2 ms per file. It cannot go: without it, a power loss can leave an empty or partial file under its final name.

Timing every operation showed this as the worst gap: 29 s for 100,000 small files that import in 2.7 s. On Linux a batch of 16 or more files now shares one `syncfs` before its renames. Alternating on the same tree: 3.63, 4.19 and 4.26 s before; 0.86, 0.77 and 0.81 s after. The price is that `syncfs` also waits for other programs' dirty data on that file system.

## Prefixes

The API's recursive operations take a literal prefix, with which `rm --recursive acme/inbox` would also delete `acme/inbox.manifest` and `acme/inbox2/`. Commands that act on a directory therefore add the final slash. `ls` and `prefix` reads stay literal, since a wider match there destroys nothing.

## Mistakes

- An incomplete import first took its exit code from the request that failed. Exit code 4 promises no effect, which is false if other batches were in flight, and an interrupt gave 5. Any failure of the second pass now exits with 1.
- `ls --json` first printed one element per line. It now prints one line like every other command, still streamed: 688,680 entries took 1.5 s and 41 MB.
