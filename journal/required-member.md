# A required member instead of a raised quorum

**Problem.** Storage nodes x0 and x1 share a zone, and y is alone in another. Each write must be in both zones, so the group's quorum was three of three.
Any failure stopped writes until the leader had opened another group. [Each pause added a group](bugs/bug-members-5-pauses-add-blob-groups.md), and from six
groups for each node on a crash delayed commits by over 2 s. So did any crash of y.

| Option | Verdict |
|---|---|
| Any f+1 of more holders | There are no more holders, and x0 with x1 [loses data with their zone](bugs/bug-members-1-pause-puts-writes-in-one-zone.md) |
| Standing groups of two | Their data stays at two copies |
| Shrink a group during the pause, and extend it afterwards | A move takes two passes of the leader |
| Two of three, of which one must be y | Chosen |

`BlobGroup.required_member` names y, and `topology.HasWriteQuorum` is the one rule for writes, handoffs, repairs and removals. Since y has every write,
a repair after the loss of zone x needs only y. A move names a required member only if that has every item. Stored groups change by an ordinary repair.

Writes now need no map change when x0 or x1 fails, so the suspicion of overdue heartbeats and its limit on groups are deleted.

**When y fails,** writes can only go to one zone. The leader allows that at once if y's port is closed, which proves that it is not merely paused. If y is
silent, commits wait until it counts as down. That wait is the promise that a pause puts no write into one zone.

**Tests.** `TestWritesInASharedZoneNeedEitherNodeAndSurviveBoth`, and the two former known issues in `membershiptest/shutdown_test.go`. The planner's model
writes to minimal quorums under the new rule, and checks after each step that a required member has every item.
