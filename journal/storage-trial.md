# An attempt to lose a byte in the storage changes of 0.7.0

A model-made tester that wrote none of the code ran real processes, once for each row, on a machine with a load average above 100. A script recorded every commit, and compared
listings, checksums and chunked bodies through each node. Nothing was lost or wrong. Two bugs of the import in stages were found and fixed:
[a stalled source](bugs/bug-staged-import-waits-for-a-stalled-source.md) and [unrelated damage](bugs/bug-staged-import-reads-unrelated-damage.md).

A replay needs a million missed commits, so the first three rows ran on builds with a lower limit: 40 commits for the feed floor, or a backlog of 16 that also applies to voters.

| Faults | Result |
|---|---|
| 18 rounds under writes, a pin and reverts: an absence with a purge or a changed retention, an old image, an emptied disk, and a kill of the source or of the replica during its catch-up | 15 replays; 1.2 million compared entries |
| 9 such rounds with the replay of a backlog | Only 3 replays, so this path is less tested; 0.7 million entries |
| An absence across the restore of a prefix, a whole restore, and two forced recoveries, one of which dropped the absent node's last commits | The first replayed, and the others reseeded |
| Four storage nodes with 30,000 empty packs each, restarted together under voters of 0.6.0 | The count of blob groups never fell. Emptiness needs a verified index on each member, whatever the leader's release |
| A missing and a truncated pack, a crash during the verification, and the kill of a draining node. Then a damaged pack header and a rollback to 0.6.0 | All 283 bodies were on three disks, and each storage node served them alone |
| A missing pack and five crashes during the start, while the fault tolerance rose to 2. Then truncated packs beside the collection of deleted bodies | All bodies were readable, after the rise also without each of four pairs of nodes |
| `purge --wait` for 1,200 objects with a node absent at the first purge, and again after that node's return on an older image | A search of all files and logs found no name, body, metadata or word. The waits took 13.5 and 11 minutes |
| 4,000 watches, 2,000 at a time, resumed over 12,000 commits after a restart of all nodes | Each got exactly its changes, within 47 s in all. Commits took 15 ms in the median and at most 1.3 s |

**Not shown.** The index did not lag beside those watches: a search was complete after 0.4 s. The imports were small and ended within seconds, so a collection beside an incomplete replica
remains tested only in simulation. The verification of the empty packs took 1 to 2 s, so not every crash fell into it. No power was cut.
