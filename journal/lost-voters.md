# Recovery without lost voters

[A later fix](bugs/bug-L37-empty-disk-and-old-image.md) ended the automatic return beside f lost disks, and [another](bugs/bug-L38-versions-assigned-twice.md) gave every return a version gap.

## Problem

A power loss often takes a disk with it. Since [an empty disk and an old image lost a commit](bugs/bug-L20-empty-disk-and-old-image.md), a lost disk was no answer.
So four intact voters of five waited for `cluster recover`, the command that can drop commits, skips versions and rebuilds all indexes. A model-made
check on 13 processes found this whenever it emptied a voter, although the fault model allows f lost disks.

## Options

| Option | Verdict |
|---|---|
| Take an empty disk for an empty log, as 0.3.0 did | Safe within f. One more old image loses commits, even those that every storage node has seen |
| Take a silent voter for lost after a timeout | Unsafe within f, since that voter may be intact beside f old images. The model finds it in 12 steps (`takesSilenceAsLoss`) |
| Return only with fewer than f empty disks | The first design. Two empty disks of five are within the fault model, and would still need an operator |
| Treat a damaged log like an empty disk | Rejected on paper. It would bring back the [loss of the last batch](bugs/bug-L20-damaged-tail-marker.md), which no storage node has synced yet |
| Use stored bundles as evidence | Rejected on paper. Under load there are always bundles without a record |
| Fence, compare with the other nodes, and ask the operator where those are no independent evidence | Chosen |

## The rule

1. A voter is lost if another data directory answers at its address, if its id is retired, or if `cluster resume` names it. Lost voters must be a minority of each
   configuration that may be in effect, and of the map's voters.
2. Every member reports the newest commit that it has seen. If one is ahead of the newest log, the voters wait, and remember that after the member stops. They use the check of `cluster recover`.
3. Without an operator, a replica of each shard must answer, and silent members get 3 s. With f lost disks, those replicas must not be voters: a voter's replica is reverted with its log.
4. All other voters adopt a term above every term heard, and sync it. 0.3.0 did not wait for that sync. The usual admission follows.

With three nodes, the disks after "A is lost, B restarted, C lagged" equal those after "A and B committed, A is lost, B was reverted". So the operator states that B is current.
That statement replaces only steps 1 and 3. It changes no cluster id and skips no version, so a voter that was merely down returns as an ordinary follower. It also lets a dormant voter count where a quorum needs it.

## Shards that were only on voters

Below 20 nodes without roles, voters hold shards too. With f = 1 some shard often had exactly the three voters as replicas, so step 3 failed, and nine nodes needed the operator.

| Option | Verdict |
|---|---|
| Exempt such a shard | Rejected: a commit that wrote only there has no witness, so an old image beside the empty disk would lose it |
| Separate the roles in smaller clusters | Rejected: nine nodes would lose a third of their storage |
| Place no shard on voters alone | Chosen. The rule and its model are unchanged |

It applies while the other nodes can take one replica of each shard at an even load: from five nodes with f = 1. Hosts and zones go first. After a change of the voters, or in the map of an earlier release,
such a shard counts as misplaced, and the cluster is not healthy until it has moved.

## What it gives up

With empty and old disks of f+1 in sum, 0.4.0 always waited. Now the commits that no answering node has stored can be lost: those of the last journal sync interval after a power loss,
or more if the witnesses lagged too.

## The model

A lost voter takes every step, so it also stands for a process that outlives its disk and for a dead voter that returns. Any recovery may skip it at any time.

| Voters | Lost | Terms | Campaigns | Restarts | States | Violation |
|---|---|---|---|---|---|---|
| 3 | 1 | 3 | 3 | 2 | 927,856 | none |
| 5 | 1 | 3 | 2 | 1 | 2,349,570 | none |
| 5 | 2 | 3 | 2 | 1 | 3,847,872 | none |
| 5 | 1 | 2 | 2 | 2 | 165,664,580 | none |

Without the fence, five voters lose a commit: A replicates to B, B is reverted and hears C, A replicates to C and commits, and B, D and E elect B.

The fence raised the states of the five-voter bounds from 6.9 to 10.9 million. Dropping from a state's key the fields that only a later restart reads more than paid for that: all safe bounds took 249 s against 785 s, in one run each on a busy machine.
The model of membership changes has lost voters only in [a resumption beside a dormant one](bugs/bug-L93-stored-resumption-skips-dormant-voter.md#the-model).

**Five voters with a lost one and two restarts.** With two terms, the first model found a violation after 58 million states: B hears C, A commits on C and is reverted, and B then takes
A's answer without a fence. The model ignored every restart of a voter that may be lost. The code does not: an answer with a new incarnation fails the round. The model now keeps such a round only
if it fences. The corrected model has no violation; that run took 21 minutes and over 20 GB, so it is not part of the checks. With three terms, one run exceeded 9 GB, and one from an elected leader was stopped after 250 s; neither had reported a violation.

## Evidence

The model-made check killed 13 processes with separate roles 13 times, and emptied two disks each time, of two voters in three cases. The longest interval without a commit was 3.1 s,
and 15,230 commits showed no violation. `TestReturnFromAPowerLossWithLostVoters` has the mixes, `TestStorageNodesExposeAnOldImageBesideAnEmptyDisk` the case beyond f,
and `TestOutagesWithDiskLoss` and `quire-chaos --faults outage-with-disk-loss` run it under recorded load.

## Wrong guesses and limits

- `TestLostDiskAndDamagedLogFormNoMajority` elected a leader once the lost disk counted. The simulated link had kept the dead leader's appends, and delivered them when it healed, so the election was right. That link now stays blocked.
- From reading: a voter that restarts in a term above every log's last one reports its applied state with that term. If no other node covers that version, it counts as ahead, and the voters wait needlessly.
- A dormant voter C still needs `cluster resume` to replace a failed voter B. If A let C count by itself, A and C would commit without B. A could then be reverted to an image in which C is dormant,
  and A and B would recover without C. That is one faulty disk, and their files equal those of the case for which dormancy exists.
- The first form of the new fault took the operator's step while a partition of the same step was still in force. The command rightly refused, since the emptied node was silent.
