# A recovery ran beside later voters, and a stale node discarded their commits

`cluster recover` continued from images that preceded a change of the voters. The later voters ran behind a partition, so both sides committed.
A storage node that had been down during the change knew only the former voters. It followed the recovery, deleted its later state, and left the later bodies to the collection.

## Fix

1. The recovery is refused until each member and seed that any answering node knows has answered, is served by another disk, or is named in `--stopped`.
   The server checks that again when it forces the recovery. This replaces the refusal for a voter's silent seed, which took a restart to override.
2. No rewind deletes a commit. It first makes `dropped-history-*`, a complete data directory of the state before it, which only the operator deletes.
   The shard replica moves there. Packs and the voter's files are hard links. The bundle log, whose segments are recycled, and the chunk index are copies.

| Option | Result |
|---|---|
| Require names only if the silent members could be a quorum | Rejected on paper. One silent member and one node that joined after the image are a quorum of three |
| Let `--yes` stand for the missing voters | Rejected for the same case: an unchanged script would fork the cluster |
| Take a refused connection for a stopped node | Rejected. A firewall refuses too |
| Stop every node that has seen a dropped commit | Rejected. That [stopped the only holders of retained data](bug-L18-recovery-fences-holders.md) |
| Copy the packs | Rejected. A node over half full could not rejoin |

## What cannot be prevented

The operator may name a running node, or start a named one while it reaches no recovered leader. Later voters may also have joined after every reachable map, and be nobody's seed.
Take two runs with the same reachable disks. In one the other nodes are destroyed, and in the other they run behind a partition. The recovered nodes get the same messages in both,
and must proceed in the first. The later voters get the same messages as if the recovered nodes were down, when they must commit. So no rule prevents the second history.
It needs the operator's override, and so lies outside the fault model.

No node deletes a commit that it has seen. A node changes histories only in `adoptRecoveries`, in one of these ways:

| The node | Result |
|---|---|
| Has seen no dropped entry committed | It adopts the recovery. A voter with dropped transactions in its log [first copies its directory](bug-unapplied-log-overwritten.md) |
| Knows voters that may be a quorum without the forced ones, or was removed | It [stops with its files](bug-voters-later-commits-discarded-at-contact.md) |
| Has a recovery of its own | It [stays apart](bug-members-2-wrong-history-prevails.md) |
| Any other, or one with the operator's choice file | It rewinds after `preserveHistory` has become durable |

Two gaps remain. A node of the first row may have stored a chunk or a bundle without its log entry, and lost power before it learned of any dropped commit. The recovered history then reclaims that copy,
and the commit is gone if all of its copies were such. And reading the dropped history takes a majority of its voters, for which the images that the recovery began with can stand in.

Closing the first gap was rejected on paper. A holder cannot tell a bundle of a dropped commit from any other, so every node would copy its directory at every recovery. Only a stopped node can be copied, and a restart
erases the commits that it has seen only in memory, which are the evidence that refuses a harmful recovery. A node without room for its shard's copy could not rejoin at all.

## Evidence and cost

`TestRecoveryIsRefusedUntilEverySilentMemberIsNamedAsStopped` replaces the expected failure. `TestRewoundNodesKeepTheDroppedHistoryRunnable` overwrites every object in the recovered history,
waits for the collection, and reads the dropped bodies from the preserved directories. A model-made script did the same with eight processes, and took a backup.
The reproduction scripts that run the command were refused; copies that expect the refusal and then name the stopped nodes pass.

Scripts need the new flag. The hard links keep the packs' space in use until the operator deletes the directory, for which the status has a notice.

The copy of `recovery-stops-node-without-dropped-commit` also takes its image later, because an exit now changes the map at once.
