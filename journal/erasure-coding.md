# Erasure coding

## Problem

Every body had max(3, f+1) copies, so 300 TB needed 900 TB of disk. A model-made trial as a new user named that as a reason not to adopt Quire.
The aim was 1.5 stored bytes for each byte, without touching writes or descriptors, and without weakening the paths that have lost data before.

**It is off by default.** It deletes replicas. [One independent check](coding-and-paging-check.md), with under 1 GB, has failed to lose a byte. `--coding-delay` turns it on.

## The unit

A chunk of 128 KiB or more becomes six data and three parity fragments (`klauspost/reedsolomon`, Cauchy matrix). They keep the group and the chunk id,
so moves, copies, history and backups see no change. These were rejected by reasoning:

| Option | Against |
|---|---|
| Coding packs | Their layouts differ between holders |
| Stripes across chunks | Every delete would encode again |
| Coding at the write | A put would wait for nine disks |
| 4+2 | No margin at f = 2 |

Every fragment starts with the same 45 bytes: the chunk's size and checksum, and the checksums of all nine payloads. A reader decodes only six fragments with equal
headers, so it needs no search over subsets for a wrong one, and a repair needs no descriptor. The encoder restores the chunk from its parity before it returns, and checks
its matrix once against a constant. The golden bytes come from a separate implementation in Python. One busy core encodes and checks 850 MB/s, and decodes 1,900 MB/s.

## What a member keeps

The first design deleted the replica outright. Then emptiness, audits, handoffs, sweep proofs, upload checks and the comparison of members would each have had to count
fragments, and a comparison would have copied a deleted replica back. One omission there retires a full group.

Instead, a member replaces the replica with a **stub** of 49 bytes under the same id. All of those mechanisms treat it as the chunk, unchanged. The stubs are also the catalog
against which a fragment holder audits itself, with the verification rules that old disk images already needed. Three consequences had to be handled:

- **A stub outlives its fragments**, on an old image after a decoding. It has the generation of its coding, and counts as absent once the map says that this has ended.
- **A replay could let a stub win** over the replica that a decoding wrote, if a compaction copied it at that moment. A replayed stub never replaces a readable replica.
- **Stubs survive f hosts, and fragments three.** The first version missed this. A test with an old image beside two destroyed hosts chose the three members of one group, and left a
  readable chunk that nobody repaired, and that a decoding would have deleted. A holder now gives the members a stub for each restorable chunk that all of them lack, and a coding
  ends, or a coded group is retired, only after the running holders have looked.

## Conversion, repair and deletion

Each member encodes its own replica, offers the header to the nine holders, sends what they lack, and stores the stub if the group's epoch is unchanged. A holder reads the fragment
to answer an offer. Members take buckets in the order of their writes, so whole packs become garbage, and start with different groups. In the first run, members that met sent the same fragments,
and the status showed 2.15 stored bytes for each byte; a holder now skips a fragment that it has.

A holder pulls what it lacks: from its predecessor, else from six fragments, else from a replica. A former holder deletes only after the next one has confirmed. A map without a coding is no reason to delete,
because `cluster recover` can drop the change that began one. The planner then adopts the reported fragments.

A sweep reaches the members first, and changes a token on each holder. A writer needs the token from before it last saw the chunk on a member, so a purged chunk cannot return as a fragment.

If a zone fails, its fragments are rebuilt on any free hosts, beyond three in a zone, and move back later. With fewer than 6+f running hosts the members decode, as they do
for an f above 3 or a drain below nine hosts.

## Tests

`blob/coding_test.go` drives single steps, and `testing/codingtest` whole simulated clusters, whose checker searches the disks for the bytes of replicas and fragments.
They cover a power loss through a conversion, a wrong encoder, sweeps, moves, retirement, forced removal and recovery, a zone lost during a repair, old images, a purge, a backup, a revert and an index
rebuild from degraded chunks, full disks, and the refusal before `finalize-upgrade`. 15 planted defects fail them.

72 seeds of 8 random faults each passed beside the record check, 24 of them with partitions and damaged packs too. An earlier run failed once, with a body whose ninth fragment the checker did not find. The checker overlooked an intact copy
beside a torn one, which reruns of that seed showed hundreds of times, although the failure itself did not recur. That led to [a bug of the erasure](bugs/bug-purge-keeps-torn-tail.md).

## Twelve real processes

Three zones, f = 2, and 480 MB in 160 bodies of 0.2 to 9 MB, on one machine with a load average near 55 on 32 cores. The target's 20 GB did not fit its disk. Each read compared every byte.

| Step | Result |
|---|---|
| Packs and indexes, replicated and coded | 1,483 MB and 742 MB: 3.00 and 1.50 for each of the 494 MB of chunks, which include hedged writes |
| Conversion; decoding | 7.8 s; 5.6 s |
| Reads, three runs each: replicated; coded | 494 to 654 MB/s; 296 to 333 MB/s |
| Without three nodes; without a zone | 459 to 495 MB/s; 478 to 599 MB/s |
| A host with 63 MB of fragments, emptied | Healthy 5.3 s after its start |
| A zone destroyed | Every byte read. Two free hosts took one fragment each, and the cluster was healthy 3.8 s after four empty nodes started |

The load of the machine varied more than the coding: later reads of the same coded data reached 699 to 982 MB/s. So a second cluster alternated three times, at a load average near 22:

| | Replicated | Coded | Coded, without a zone |
|---|---|---|---|
| Reads, MB/s | 566, 570, 684 | 483, 505, 508 | 952, 713, 661 |
| p99 of 300 transactions/s, ms | 10.9, 14.7, 14.9 | 21.2, 24.3, 17.5 during the conversion | |

Why reads are faster without a zone is unexplained. **The p99 misses its target of 20%**, by a factor of 1.2 to 1.9. All twelve nodes shared one disk, and the ten seconds included the opening of the fragment stores or a new epoch of each group.
Only the member charged its budget then. A holder now charges its own too, and returns the delay, since a member without a foreground would otherwise run at its ceiling.

## Limits

- A ranged read fetches the whole chunk, as it does from a replica. A read first asks a member, which costs one round trip.
- Any four of a group's nine holders lose data. With 4,096 groups on 300 nodes, four simultaneous losses hit one with a probability of 0.16%, by arithmetic.
- A decoding continues until the disks reach their reserve, like a repair of replicas.
- Fragments and replicas are balanced separately.
