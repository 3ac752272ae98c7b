# Baseline

The tag `baseline` is commit `2259992937a61ce2bf2397c2ead63b53be7a57a3`: the first that runs the main job end to end, with
one Pebble key per object version and no indexes.

## Figures

Three nodes on one 32-vCPU AMD EPYC virtual machine, 2 KB objects, 512-byte manifests, sync on, through
`scripts/benchmark.sh`. The machine's host had other tenants. "Steal" is the time that its vCPUs waited for the host, as a
share of the time that they ran. Each row is one run.

| Objects | Steal | Load | Duration | Commits/s | p50 ms | p99 ms | Server CPU µs per commit | Disk KB per commit |
|---|---|---|---|---|---|---|---|---|
| 1 million | 9% | 1 client | 4 s | 271 | 3.6 | 6.6 | 9,134 | 122 |
| 1 million | 9% | 5,000/s | 8 s | 4,965 | 8.9 | 20.5 | 2,085 | 22 |
| 1 million | 9% | 10,000/s | 8 s | 9,885 | 15.2 | 65 | 1,706 | 22 |
| 1 million | 9% | 256 clients | 8 s | 9,978 | 23.0 | 76 | 1,720 | 26 |
| 2 million | 61% | 1 client | 5 s | 144 | 6.5 | 15.9 | 18,373 | 367 |
| 2 million | 61% | 5,000/s | 180 s | 3,610 | 8,708 | failures | 4,260 | 33 |
| 2 million | 61% | 256 clients | 15 s | 4,703 | 45 | 208 | 3,728 | 51 |

The 1-million rows were taken a few commits before the tag. Every audit passed. The log took 1.8 to 2.8 KB per commit
over the three voters.

**The expected 5,000 commits/s held for 8 s and not for 3 minutes.** That run had heavy steal, but the profile shows a
design fault too. Over 40% of server CPU is in the Pebble store: its apply is serial, every read waits for it, and
reclaiming old versions costs about 100 µs per commit on one goroutine. The fix is the page store
([page-store.md](page-store.md)). Most of the rest is wakeups and syncs of small batches ([roofline-first-releases.md](roofline-first-releases.md)).

The disk figure is the kernel's `write_bytes`, which charges a whole large folio for each sync of a cached file: a probe
that synced 1 KiB appends into a recycled file was charged 2 MiB each. It overstates what reaches the device.

## Function at this commit

| Check | Result |
|---|---|
| Import, export and `diff -r` of the Go source tree (11,478 files, 7,712 of them Go) and a 300 MB file on 1, 3, 5 and 12 nodes | Equal |
| Folder transactions on that tree, 5 nodes, leader and then a second node killed | Longest gap 333 ms, no failure, audit clean |
| 2 million objects, 1,000/s, 3 nodes, leader killed | Longest gap 894 ms, no failure, audit and 34,770 checked operations clean |
| The same on 5 nodes, two killed | Longest gap 366 ms, no failure, audit and 48,721 checked operations clean |
| Five separate 4-core machines with TLS: power loss on the leader, a 2/3 partition, then power loss on all five | Longest gap 3.4 s, one transaction timed out, audit and 15,215 checked operations clean, the tree still equal |

## Later runs of this commit

On an idle machine with 2 million objects: 11,110/s with 384 clients at 1,395 µs per commit, and a p99 of 1.3 s at
4,000/s. So without steal, too, the baseline has no capacity of 5,000/s within 25 ms.

## With indexes

Commit `2987973` is the first that runs the main job with all three indexes on. Profiles soon after it put them at about
120 µs per commit at 15,000/s offered, a fifth of the server's CPU, and at 222 µs at 8,000/s. Tuning brought that to 67 to
75 µs ([index-tuning.md](index-tuning.md)). There is no timed run with and without them.
