# The third sync

**Problem.** With f = 1, a batch took six syncs, three for its bundles and three for its log entry, where two of each decide it.
A sync costs 180 to 240 µs of CPU. In a profile at 12,000/s, syncs and their writes were 11% of the servers' CPU.

## Options

| Option | The third member | Hedge against a slow member |
|---|---|---|
| All three (0.1.0) | Syncs each batch | Immediate |
| Deferred (kept) | Gets each batch at once, and stores 5 ms of them with one sync | Its acknowledgement, within 5 ms. It then changes roles with the member that it overtook |
| Quorum only, for bundles (commit "Store frequent bundle batches on a write quorum only", reverted) | Only caches the batch | A write to it after 5 ms |

All three acknowledge after two synced copies, so the durability promise is the same. The package tests cut the power of all
members during a deferral and destroy each in turn. Both new forms apply only while batches are less than 5 ms apart. Groups
of five voters do not defer, and with f ≥ 2 a blob group has no spare member.

## Simulation

Three nodes at 2,500/s for 10 s, three seeds, with only messages and syncs taking time. The shared disk serves one sync at a
time, log-normal with a median of 0.18 ms. Separate disks take a median of 0.7 ms, and 20 ms more for one sync in 1,000.

| Bundles, log | Shared disk: p50, p99 ms | Syncs/s | Separate disks: p50, p99 ms |
|---|---|---|---|
| All, all | 5.41–5.42, 8.6–8.9 | 4,870 | 3.68–3.71, 6.0–6.1 |
| Deferred, all | 4.46–4.52, 6.9–7.3 | 4,850 | 3.74–3.83, 6.0–6.4 |
| Quorum only, all | 4.01–4.04, 6.2–6.3 | 4,790 | 3.71–3.82, 5.6–6.9 |
| Deferred, deferred | 2.96–3.01, 4.8–4.9 | 4,270 | 3.98–4.05, 6.9–7.4 |

The shared disk is saturated in the first three rows. On separate disks deferring costs 0.3 ms at p50 and 1 ms at p99.
That run also showed that one stall switched deferral off for a second; a member that writes avoid is now the deferred one.

Storing on a quorum only would save 1 KB per commit more. But the inventories then always differ: after 1,000 batches the
periodic comparison copied 999, against none with deferral. So the bytes are only postponed for batches that are still live,
and a group is reported as incomplete while it copies. Exempting batches from comparisons would leave one copy after a loss.

## Real disk

**The simulated gain in latency did not appear.** On an idle machine at 15,000/s, three alternating rounds of 10 s:

| Commit | p99 ms | Server CPU µs per commit |
|---|---|---|
| Before | 24.6, 17.6, 15.8 | 565, 564, 518 |
| Bundles deferred | 23.9, 17.5, 18.7 | 591, 521, 542 |
| And fewer Raft messages | 17.3, 28.5, 21.3 | 515, 577, 542 |
| And the log deferred | 20.6, 27.5, 18.4 | 495, 539, 545 |

The expected 20 µs is inside that noise. The model was probably wrong to serialize syncs: on ext4, concurrent syncs of growing
files share a commit of the file system's journal. Counts on a busy machine at 20,000/s, three runs each:

| Per batch | All three | Both deferred |
|---|---|---|
| Log syncs | 2.6, 2.7, 2.8 | 1.7, 1.7, 2.0 |
| Bundle writes that sync at once | 3.0 | 2.0 |
| Write system calls | 37, 36, 35 | 28, 31, 32 |
| Voluntary context switches | 69, 63, 60 | 49, 47, 53 |

Latency in those runs followed other users of the disk: p99 was 14 to 313 ms without deferral, and 42 ms to 2.4 s with it, where
two runs fell behind the offered rate and so had larger batches, which flatters their counts. The third run of each kept up.

## Choice

Both deferrals stay for their counts alone: about a quarter fewer syncs, which matters where a disk's operations are capped. No gain in
latency or CPU has been measured on a real disk, and their cost on separate machines is known only from the simulation.
