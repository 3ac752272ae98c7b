# A blob holder starts without its older packs

**Problem.** A start opened every pack, read its header, and then scanned the whole chunk index. The node sent no heartbeat meanwhile. With 100,000 empty packs
that took up to 17 s here, and a disk of 20 TB has three times as many. After a minute the cluster would repair a node that was only starting.

| Option | Verdict |
|---|---|
| Open the packs concurrently | It divides the time, which still grows with the disk. Kept only inside the background pass, with 8 loads |
| A manifest with each pack's size, live bytes and digests | Rejected. It proves nothing about the files, so the pass would still be needed. Release 0.6.0 would change the index under it after a rollback |
| Trust the index, and let the scrub find what is missing | Rejected. The holder would confirm a handoff of chunks that it has lost, and the former member would delete the last copy |
| Serve single chunks at once, and confirm nothing until a background pass has ended | Chosen. No stored format changes |

The start lists the directory, replays the packs above the index's checkpoint, and finds its groups with one seek each. An older pack is loaded by its first read,
without the flag that would create a missing file. At most 32 idle files stay open, as before.

`useChunks` fails until the pass has ended, so a new caller is safe by default. Only puts, reads of single chunks and the list of groups use `useUnverifiedChunks`.
The start waits 200 ms for the pass, so small nodes never show the state. Toward its peers an unverified holder is a stalled one: a move proceeds without it, also under 0.6.0.
It reports no sizes. The planner then neither seals nor balances its groups, which would otherwise pass for empty after a restart of all nodes.

## Measurements

One node with 100,000 empty packs, 0.6.0 and this build alternately on the same directory. Every run stored a body of 3 MiB and read all earlier ones, so the
series is also four upgrades and rollbacks, three of them after SIGKILL. The machine's load average was near 80. "Cold" evicts the packs' pages, but not their inodes.

| Seconds | 0.6.0 | Lazy |
|---|---|---|
| Opening the holder, warm | 2.3 | 0.34 |
| Opening the holder, cold | 17.0, 16.6, 10.8 | 0.34, 0.28, 0.29 |
| First read through the cluster, cold | 17.3, 17.0, 11.0 | 1.2, 1.2, 1.3 |
| Healthy, cold | 17.7, 17.4, 11.4 | 6.7, 6.1, 5.9 |

200 ms of each lazy opening are the wait for the pass. The packs were empty, so the scan of a large index was not measured. A rebuild of a damaged index still reads every pack before the node serves chunks.

## What the tests found

- **A pack with an invalid header stayed in the inventory**, also in 0.6.0. Its rows lay within the file's size, so only the scrub that followed marked them. On a large disk it
  may take days to get there, and a handoff was confirmed meanwhile. The pass now reads every row of a damaged pack. I had expected the size check to suffice.
- A lost pack above the checkpoint gives its number to the next one. The old start saw that pack empty. With concurrent puts it grows past the stale rows, so the pass reads the rows of new packs too.
- Damage that the pass finds must count against the write quorum of the start, which may rise meanwhile. Writing `unindexed-quorum` at every start would be simpler, but blocks on a full disk.
  The quorum is kept in memory. A crash during the pass loses it, and the damage then counts like one that a scrub finds.

`lazystart_test.go` holds the pass at its first pack, and runs drains, moves, audits, an erasure and a compaction against it. Seven planted defects each remove one of these rules.
On four real processes, a node with 58,000 packs lost the one with its bodies and started, while another was drained and removed. After a rollback to 0.6.0 it had all 60 bodies.

## Live bytes

Each sweep requested a compaction, which scanned the whole index to measure the packs, without any pacing. The pass now measures each pack, and sweeps subtract from that.
While no pack is sparse by this estimate, the scan is skipped. The estimate lives in memory, since every start scans the index anyway. Victims and their live chunks still come from
the index, and an erasure and the quiet compaction always scan. Those scans now wait for the maintenance share. The saved time was not measured.
