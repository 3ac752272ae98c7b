# Check of release 0.5.0 against its promises

A model-made check, by a model that wrote none of the product. It ran real processes on a shared 32-core machine at load averages of 18 to 180,
so no time here is a performance figure. No run lost an acknowledged commit.

## Checkers

None is in the repository, and none shares code with the project's history checker.

- **Ledger**, new for this check. About 45 tenants have one writer each, so the record of their commits is exact, and readers compare each answer with it.
  A twelfth of the calls are canceled and then resolved. It also has a contended tree, a contended quota, and a tree of thousands of keys for paged and batched calls.
  Disks are in-memory file systems that drop unsynced writes at a power loss.
- **Replay** records Go, HTTP, JSON, gRPC and S3 clients under up to 27 kinds of faults, and replays the record against a multiversion map.
- **Disk** injects power losses at file operations, failed syncs and damage.
- **Scripts** are 129 reproductions of earlier bugs.

## Promises

| Promise | Checked by |
|---|---|
| An acknowledged commit survives crashes, power losses and f destroyed disks | Ledger, Replay, Disk |
| An id has one outcome, and a refusal or abort has no effect | Ledger, Replay |
| A read at V is whole; a default snapshot has every acknowledged commit | Ledger through every node, read owners and bursts on one connection; Replay |
| Conflicts abort, and history is serializable in real-time order | Replay; Ledger's contended tree, with canceled recursive moves |
| A minority refuses commits; old and empty disks form no majority that forgets one | Replay, Scripts |
| A search equals a scan at its version, on all pages, and indexes rebuild | Ledger, Replay |
| A watch yields each transaction once, whole and in order; nothing expires early | Ledger, Replay, Disk |
| Pins hold, and collection deletes no readable byte | Replay, Disk; Ledger's reads of retained bodies |
| Joins, drains and moves change no answer | Replay, Scripts |
| Redundancy returns by itself | Replay. In Ledger it exceeded the checker's bound; see finding 3 |
| Damage gives the right bytes or a refusal; a failed sync is not acknowledged | Disk, Scripts |
| `cluster resume` and `recover` keep every commit if no disk is old | Ledger |
| Past reads, times, `versions`, `changes` and `audit` are exact within a retention | Ledger |
| `revert` and batched operations give the stated tree; `purge` removes earlier versions from `versions` and usage | Ledger |
| Usage and `history_bytes` are exact; a quota holds, and refuses only growth past it | Ledger; concurrent writers through one node only |
| Two builds serve together, and a node can go back until `finalize-upgrade` | Ledger |
| Tokens keep to their prefix and are revoked; S3 reads are fresh; a backup has one version | Replay, Scripts |
| Text formats, memory bounds, full disks, CLI exit codes, import and export | Scripts, only for their own triggers |

**Not checked:** that purged bytes leave the disks; `audit --admin`; tokens with history; S3 versioning and bursts on one S3 key; following backups; clock steps; key rotation;
the Python and TypeScript clients; every target of speed. The lease of a canceled commit was checked for safety and not for its delay, and the share of idle processors for transfers not at all.
[Another check](upgrade-check.md) covers the data of earlier releases.

## Runs

| Commit | Checker and cluster | Faults | Commits | Checked answers or records | Result |
|---|---|---|---|---|---|
| baf29123 | Replay, 3 nodes, allowed to run `cluster resume` | | 62,677 | 458,179 | Passed |
| baf29123 | Replay, 13 nodes with roles, f = 2 | | 36,264 | 308,086 | Passed |
| 019dc99b | Replay, 13 nodes with roles, f = 1, TLS, S3 and backups | | 53,021 | 438,343 | Passed |
| 019dc99b | Disk, 3 nodes | | | | Passed |
| baf29123 | Ledger, 3 nodes, forced recoveries | 9 | 30,458 | 108,711 | Finding 1 |
| 7f090ab9 | The same; 37 pinned segments of the bundle log | 10 | 30,779 | 113,430 | Passed |
| 27b008b6 | Ledger, 12 nodes with roles; 12,081 bundles through slice relays | 13 | 35,856 | 116,268 | Finding 2 |
| 7f090ab9 | The same; 10,319 relayed bundles | 9 | 77,281 | 222,621 | Finding 3 |
| 27b008b6 | Ledger, 3 nodes, power losses; 16 pinned segments | 7 | 45,709 | 205,056 | Findings 2 and 3 |
| 7f090ab9 | The same | 8 | 49,056 | 190,585 | Finding 3 |
| 019dc99b | Ledger, 3 nodes, rolling between 3a6dba40 and this build | 11 | 65,331 | 328,145 | Passed |
| 019dc99b | Ledger, 9 nodes with roles, rolling to a build patched to one more cluster version, and finalized | 11 | 34,370 | 185,922 | Passed |

Of the scripts, 128 passed: 120 on baf29123 and 8 on 019dc99b. Three of those were copies that pass `--stopped` or `--accept-data-loss`; one copy also waits for a map change before its disk image.
The one that fails is the known issue of gRPC's 4 MiB limit.

## Findings

1. [A past time was refused as a future one](bugs/bug-past-time-called-future.md) after a pause or restart. Fixed in 729160f7.
2. [A new object inherited the origin of the one that it replaced](bugs/bug-new-object-inherits-origin.md). Fixed in 729160f7.
3. **Open: the repair after an emptied disk exceeded the checker's 2 minutes** in 5 of 6 Ledger runs, two of them on baf29123. Those runs ended there, without their final audit.
   Six writers overwrote inline bodies of 26 KB at about 4 MB/s, on shards of 128 KiB; in the later runs they paused 15 s into the repair. Reads and commits continued.
   In the run on 27b008b6 the new node had imported 319 MB, and its source was reading old inline values, so that repair was slow and not stuck. On ordinary directories one such repair took 58 s.
   The cause is not established, and the in-memory disks and the machine's load may contribute. The manual states no time.

`cluster recover` can keep an acknowledged commit and still refuse its version as one of another history. Ledger accepts that refusal in runs with a recovery.
