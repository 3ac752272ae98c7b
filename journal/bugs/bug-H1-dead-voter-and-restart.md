# With one voter dead, a restart or a pause of another stopped the cluster

Found by a model-made check of the known limits. One of three voters had been dead for 70 s, and no node could take its vote. Another voter restarted cleanly, or was
suspended for 7 s. There was then no leader until the dead voter returned or an operator ran `cluster recover`.

## Cause

After a start or a suspend, a voter cannot tell its disk from an old image. Without a leader it waited for every other voter, since any of them may have been its only partner
in a commit ([voter-recovery.md](../voter-recovery.md), [suspend.md](../suspend.md)).

## Fix

After a minute of silence, the leader records in the Raft configuration that the voter is dormant. A node stops counting that voter as soon as its log has this entry, and resumes only once
it knows the entry that ends the dormancy as committed. The leader proposes that one when it hears the voter again. Quorums keep their size, so f+1 of the others have both entries and all
commits between them. A recovery still asks a dormant voter, but does not wait for it. A lost disk that is not dormant is still no answer.

Removing the dead voter from the configuration was rejected on paper: with two of five dead, a commit would be on two logs instead of three.

## The model

| Plan | Terms | Restarts | Violation |
|---|---|---|---|
| One of 3 is dormant, and returns | 3 | 2 | None |
| One, or two, of 5 | 2 | 1 | None |
| A dormant voter is replaced | 2 | 1 | None |
| It counts until the start of its dormancy is committed | 2 | 1 | Two leaders in one term |
| It counts once the end is proposed | 2 | 1 | A commit is replaced |

The first model let a leader make itself dormant, and lost a commit after 2.5 million states. The code never does that, and the model now follows it.
CI runs all bounds of both models. They keep 64-bit fingerprints of the visited states, to fit into its memory.

## Evidence

`TestVotersRestartBesideDeadVoters`, `TestVoterResumesBesideADeadVoter`, `TestImageFromADormancyLosesNoCommit`, `TestDormantVoterIsReplaced` and `TestForcedRecoveryCountsADormantVoter`.
The reproduction scripts `dead-voter-and-restart-stop-cluster` and `dead-voter-and-pause-stop-cluster` pass.

A model-made test of the fix found two defects. After a forced recovery, the entry that ended one of two dormancies restored the other, and so ended the quorum again
(`TestForcedRecoveryCountsTwoDormantVoters`). And a leader that got SIGTERM just after a voter's return left it dormant; it now ends the dormancy first (`TestStoppingLeaderFirstEndsADormancy`).

## Cost

A restart in the first minute after a voter's death still waits for it.

If a voter is cut off for over a minute, and another fails before a leader has heard the first again, the remaining majority now needs `cluster recover`. It used to elect a leader if
none of its processes had restarted. Both cases cannot be automatic: after such an election, an image from the dormancy and the failed voter would form a quorum that lacks the new commits.
For the same reason, a voter that `cluster recover` has abandoned counts as an old image until it has rejoined.
A stalled disk counts as such a failure while it lasts, which the reproduction script `dormant-voter-and-stalled-disk` shows (`TestKnownIssueDormantVoterDoesNotReplaceAStalledOne`).

## Why a stalled voter cannot end a dormancy: open

The stalled voter B could acknowledge the end of C's dormancy from its memory, and then fence itself. The model's variant `countsStalledVoters` does that, and loses a commit with one old image after 24,290 states:
the leader A commits with C, B loses power before its disk works again, A starts on an image from the dormancy, and C is unreachable.

No protocol avoids that. B's disk has not changed since before C's return, so A and B have exactly the disks of a power loss beside a dead C, after which they must restart by themselves.
A crash of A is alike: if B and C elected a leader, B's image and A's disk would equal that case too. Release 0.3.0 continued in both cases only because it never restarted beside a dead voter.
Of those two ways to be available, the restart is kept: it needs one failed voter, and the other needs two whose failures overlap.
