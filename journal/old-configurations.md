# Disk images from before a membership change

## Problem

The [recovery rule](voter-recovery.md) asks "every other voter", and took that list from the disk that it distrusts. An independent check
(model-made) found three results, and each became a failing test first:

- A one-node image, restarted after growth to three, elected itself and acknowledged a version twice.
- Two images from the three-node period of five nodes elected a leader. The third original had been replaced at the same address, and the
  new id there counted as proof of a lost disk. It really proves that the asker's map is outdated.
- A voter whose peers had all been replaced never rejoined, because it fetched maps only by member id.

## Prevention

No local check can tell an old image from a restart, so the evidence must come from the command line or from the network.

| Option | Verdict |
|---|---|
| Ask the seeds once, and go on if they are silent | Forks behind any partition, and after a power loss in which the image boots first |
| Wait for every seed | Safe, but a cluster hangs after a power loss once any seed has been removed |
| Wait for the seeds that the map cannot explain | Chosen. The map keeps the last 256 removed addresses. A seed that never was a member now blocks a restart without a leader: it cannot be told from a voter that joined after the image |
| Listen for 1 s, while the leader dials absent members | Chosen as well. The first node of a grown cluster often has no seeds. On real processes, the longest interval without a commit in a run with one such restart was 1.18 s |

A node fetches a newer map from whichever address showed it. The voters of that map are then required too.

## Containment

Without seeds and behind a partition, the fork cannot be prevented. It must then neither spread nor rejoin, since its replicas hold other commits
under the same versions.

| Option | Verdict |
|---|---|
| Stop on seeing a higher map epoch | A lagging node sees that too, and a fork's epoch can overtake the original's |
| The leader compares a peer's map with its own after a confirmed read | Exact for the leader. Its followers would adopt the original map once it has stopped |
| A random mark in the map after each restart without a leader, before the first commit | Chosen. Any node can compare two lists of marks by itself. The history that restarted at an epoch which the other passed without a restart is the fork |

The marks travel in the request that opens a peer connection, so a forked node is refused before it answers a call. It writes a file that prevents
later starts, because a supervisor would otherwise restart it into the original cluster.

## The model

`membershipmodel_test.go` has explicit logs, a plan of single-voter changes, and images that are any prefix of a log. "Seeds" means that every node
is a seed; "past minority" that there are none, but the faulty nodes are a minority of every past configuration too.

| Plan | Assumption | Terms | Restarts | States | Violation |
|---|---|---|---|---|---|
| 1 to 3 | Seeds | 3 | 2 | 197,250 | None |
| 3 to 5 | Seeds | 2 | 1 | 3,364,354 | None |
| 3 to 5, faults after the plan | Seeds | 2 | 2 | 29,982,161 | None |
| 3 to 1 | Seeds; past minority | 3 | 2 | 135,730; 118,567 | None |
| 5 to 3 | Seeds | 2 | 1 | 3,278,546 | None |
| One of 3 replaced | Seeds | 2 | 2 | 2,570,873 | None |
| Two of 3 replaced, faults after the plan | Seeds | 2 | 2 | 25,310,855 | None |
| Two of 3 replaced | Past minority | 2 | 1 | 8,400,442 | None |
| 1 to 3 | Neither | 2 | 1 | 388 | Two leaders |
| 3 to 5; one of 3 replaced | Neither | 2 | 2 | 431,633; 173,059 | Two images and a lagging voter replace a commit |

Rows above a million states need `-consensus.fullmodel`. Five nodes with two restarts during the plan did not finish in 4 minutes.

The first model reported a violation for 1 to 3 with seeds. Its image kept an entry but forgot the commit index that is stored with it, which no disk
does. The trace still pointed at a real window, found by reading and not reproduced: a leader may count a promoted voter's acknowledgement before that voter
knows of its promotion, and its log then does not raise the floor. Raising the floor would block an ordinary restart for good, because that voter cannot
campaign. The fault model therefore counts a higher f only once the new voters know.

## Random schedules

`TestRandomImagesAcrossMembershipChanges` keeps images from every step, also those of retired ids.

| Finding | Handling |
|---|---|
| Two runs lost bodies after an old image, a healthy status, and the replacement of f nodes | The second had a trace: the status was healthy right after a holder on an old image had been cut off from its group. Both predate the rule that a restarted holder is unverified until it has compared with the other members. The first did not recur in 48 replays |
| On the way, by reading: the status trusted the heartbeat of a node's previous process, and reports under an old map | This was the first guess for those losses, and the trace refuted it. It was a defect too. Reports now carry an incarnation, which the leader checks with each node before it says healthy |
| 1 of 360 runs: a sole voter lost power just after a removal, before it had stored the map, and waited for the removed seed | A removal returns only once the leader has stored the map, and a draining seed is not waited for |
