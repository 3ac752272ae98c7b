# An old image skipped a dormant voter that had been resumed

Found by a model-made tester. C was dormant, B died, and `cluster resume` let A and C commit. Later A restarted on an image from the dormancy, beside the intact B.
Both took C for dormant and elected a leader. Reads got `not_found`, although three running storage nodes had the commits, and B then exited as diverged.

**Cause.** A dormant voter was not absent, so no witness was asked. The restart mark, which exposes a newer map, held back commits but not reads.

**Fix.** Each recovery that skips a silent dormant voter first compares its log with the other members, and gives silent ones 3 s. A member also counts as ahead if it has
a further forced recovery, which [a resumption now is](bug-L38-versions-assigned-twice.md). Reads and outcome lookups wait for the restart mark too.
The first form counted any member with another recovery, and so blocked one of two histories that each had their own (`TestNodeWithoutALeaderKeepsItsOwnRecovery`).

**Without another member,** as with three nodes, the logs are the only evidence. While C is dormant, every commit needs both A and B. So if B knows an entry as committed that A lacks, A is an old image, and the two now wait for C or `cluster recover`.
With five voters the proven images and the silent dormant voters must be a quorum, so this wait always exceeds f. It catches each image that precedes B's failure by more than about two log entries.

The test of that found another defect in 1 of 10 runs. C ran and had the commits, but had lost the commit index that ends its dormancy. Its log did not count, B was elected without it, and B then exited as diverged.
A dormant voter with the most recent log now sets the floor and may campaign: it receives no entry unless a leader has counted it. [The model](bug-L93-stored-resumption-skips-dormant-voter.md#the-model) checks that floor, but not the comparison of the logs.

**Still open.** An image from the moment of B's failure, or from the wait before `cluster resume`, gives A and B exactly the files of two voters that restart beside a dead one. They elect a leader without the commits, which stay on C.
No rule can separate those two states, since neither running voter has a byte that differs. [If either has stored the resumption](bug-L93-stored-resumption-skips-dormant-voter.md), they wait for C.
The gap keeps their versions from reuse. `TestKnownIssueImageAndLeftOutVoterSkipAResumedDormantVoter` shows it.

| Option | Verdict |
|---|---|
| No dormancy | Rejected. Every restart beside a dead voter would need an operator, which is [H1](bug-H1-dead-voter-and-restart.md) and within f |
| Refuse to count C until an empty disk answers at B's address | Rejected on paper. It destroys the second copy of everything written during the dormancy, and a machine that is only off can still return with its disk |
| A stores that it has run without B | Rejected on paper. An image of the stopped A has no such mark, and ordinary restarts would wait |

**Cost.** A restart beside a dormant voter waits for the node's storage to open, and 3 s longer if another member is down.

**Test.** `TestDormantVoterIsNotSkippedWhileAMemberHasLaterCommits` fails without the fix, with a resumption and with two old images. The wait of reads for the mark has no test of its own.
`TestImageThatLacksACommittedEntryDoesNotSkipADormantVoter` fails without the comparison of the logs, and passed 80 of 80 runs with the floor of `TestDormantVoterWithTheMostRecentLogSetsTheFloor`.
The reproduction script `resumed-dormant-voter-is-skipped` passed in both runs.

**`cluster resume` beside a proven old image.** A tester found that the status still advised `resume` in the new wait, and that it ran: it dropped commits without suspending tokens, so a revoked one wrote again.
The voters now report the proof, which makes it an obstacle to `resume`. `TestImageThatLacksACommittedEntryDoesNotSkipADormantVoter` requires the refusal.
