# Repair moved a majority of the votes to one host

Found by a model-made test of membership. With 12 nodes on three hosts, repair gave the vote of a stopped host to one that had a vote
already. The destruction of that host alone then ended the cluster.

## Cause

A shared host was only a cost in the choice of a voter, and ranked below a declared role.

## Fix

No node gets a vote that would let the tolerated number of hosts hold a majority. A voter that is down stays instead, since it may return.
When Raft removes one of several voters, it takes the one with the most voters on its host. The first version also lowered an unstated f
where one host had most nodes. A model-made test then ended such a cluster by destroying a minority of its nodes, so that was undone.

Random layouts found two more triggers in the first version. A falling f dropped the voter that was down, although it was the only one of its
host. A rising f promoted only a part of the further voters.

Raft changes one voter at a time. So while a vote moves within one of three hosts, that host briefly has two of four. The other order
passes through two of two, and is no better. `tolerated_failures` is 0 for that time, and `cluster recover` continues with the other half
(bug-L1-removal-ends-quorum.md). Joint consensus would close the window, and was not tried: the recovery rule is checked only for single changes.

## Evidence

`TestHostIsDestroyedAfterRepairOfAnother`, `TestRandomLayoutsSurviveWhatTheStatusClaims` and `TestVoterRemovalOrder`. The reproduction script
`repair-moves-voter-majority-to-one-host` passes.

## Cost

A cluster on 2f+1 hosts is not healthy while one is down, and the loss of a second voter then stops it until one returns.
