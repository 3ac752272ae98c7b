# An image of a one-node cluster served the clients of the grown cluster

Found by a model-made check. The first node started on an image from before the growth, with its old command line and cut off from the others.
It returned old data to a client that had read newer data, and acknowledged a second commit with a used version.

## What cannot be prevented

That disk, those flags and that silence are also those of a one-node cluster after a restart, which must serve. The [seed that growth requires](bug-L19-seedless-image-forks.md) is in the
command line, which was reverted too. So only a message can tell the node, and behind the partition only clients send any. A client that has never seen the grown cluster has nothing to tell.

## Fix

`GetEndpoints` returns a lineage: the map epoch, the restart marks, the ids of the version gaps and a digest of the voters' disks. The Go client sends it with each connection.
A node with other voters refuses that client's calls if it is behind, lacks a gap or descends from an old image, unless it has a later forced recovery.
The same rule keeps a client of a recovered history from [later voters that missed the recovery](bug-L22-recovery-beside-later-voters.md).

| Option | Result |
|---|---|
| The client refuses versions below its highest | Rejected on paper. A blind write commits before the reply, and the image's counter passes any version in time |
| Compare only restart marks, at the handshake | Rejected. The client can connect before the image has written its mark, and `cluster recover` must reach old images |
| Refuse every lower map epoch | Rejected. Each split would cause refusals. Now a node refuses only new connections, until it has heard of a change of the voters |
| Stop the node on a client's word | Rejected. Any token could then stop a node |

The client refreshes its lineage about every 30 s, now also with `DisableDiscovery`. A revert within that time of the growth can pass.

## The other commits

At its first contact with the grown cluster, the node stops and changes no file but `diverged`. Without that file and cut off again, it serves its commits for a backup.

With its clients refused, the node usually has no such commit, and stopping it only cost a replica and an operator's step. So a single node whose version and map have not changed since the fork,
but for restart marks, moves its files to `dropped-history-*` and joins as a new member. A commit that races with that decision is in that directory too.

## Evidence

`TestClientOfAGrownClusterRefusesAnImageOfItsFirstNode` covers the refusal and that step, `TestImageFromBeforeGrowthRejoinsIfItHasNotCommitted` the join, and `TestMayServeLineage` the rule.
On real processes, the unchanged check passes.
