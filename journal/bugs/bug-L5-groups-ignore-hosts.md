# Blob groups of a small cluster ignored hosts and zones

Found by a model-made test of the operator's tools. With f = 2 and six storage nodes, two of them on one host, the destruction of two
hosts lost 16 to 24 of 400 bodies of a healthy cluster.

## Cause

A small cluster had a group on every combination of its nodes, and the balancer exempted those groups from spreading.

## Fix

Only well spread combinations get a group: those whose write quorums span f+1 hosts and two zones, as far as the best combination
does. Any other group is moved, so a cluster of an earlier release repairs itself. The map has a `host_tolerance` that rises only with
the real placement, and the status reports no more than that. If all nodes run on one host, each counts as a host.

Deriving the numbers of voters and copies from the hosts was rejected: three nodes on two hosts would drop to one voter at the upgrade.

## Evidence

`TestRandomLayoutsSurviveWhatTheStatusClaims` evaluates, after every step of the planner's model, each destruction that the status allows.
`TestUnsafePlacementRepairsItself` starts from maps that were placed without hosts. With 1,000 seeds each (`-layout-seeds`), 20 runs
failed the first version of this fix: a group that had to shrink could not also change a host, a group wholly on one of two hosts counted
as well spread, and see bug-L6-votes-move-to-one-host.md. All pass now. `TestNoWriteQuorumIsInOneZone` covers zones. A model-made test of the fix then lost data with a zone at f = 1:
with storage in two zones no quorum of two is certain to span both, so a group wholly in one counted as well spread (`TestDataSpansBothStorageZones`).
With only two zones, a write could also be wholly in the smaller (`TestNoWriteQuorumIsInTheSmallerOfTwoZones`). While only one zone has storage nodes
up, writes are still acknowledged there, on f+1 hosts. The reproduction
script `blob-groups-ignore-hosts` passes.

## Cost

The loss of nodes that leaves only a badly spread combination stops writes until the leader has added a group. After the upgrade, a cluster
with shared hosts reports a lower fault tolerance until its moves end.
