# An old image skipped a dormant voter that had been resumed

Found by a model-made tester. C was dormant, B died, and `cluster resume` let A and C commit. Later A restarted on an image from the dormancy, beside the intact B.
Both took C for dormant and elected a leader. Reads got `not_found`, although three running storage nodes had the commits, and B then exited as diverged.

**Cause.** A dormant voter was not absent, so no witness was asked. The restart mark, which exposes a newer map, held back commits but not reads.

**Fix.** Each recovery that skips a silent dormant voter first compares its log with the other members, and gives silent ones 3 s. A member also counts as ahead if it has
a further forced recovery, which [a resumption now is](bug-L38-versions-assigned-twice.md). Reads and outcome lookups wait for the restart mark too.
The first form counted any member with another recovery, and so blocked one of two histories that each had their own (`TestNodeWithoutALeaderKeepsItsOwnRecovery`).

**Still open.** If no other member answers, as with three nodes, A and B have exactly the files of two voters that restart beside a dead one. They elect a leader without the commits, which stay on C.
The gap keeps their versions from reuse. The fault model counts B as an old copy until it has rejoined. Only the removal of dormancy would close this, and every restart beside a dead voter would then need an operator.
`TestKnownIssueImageAndLeftOutVoterSkipAResumedDormantVoter` shows it.

**Cost.** A restart beside a dormant voter waits for the node's storage to open, and 3 s longer if another member is down.

**Test.** `TestDormantVoterIsNotSkippedWhileAMemberHasLaterCommits` fails without the fix, with a resumption and with two old images. The wait of reads for the mark has no test of its own.
The reproduction script `resumed-dormant-voter-is-skipped` passed in both runs.
