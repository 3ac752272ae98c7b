# A commit was acknowledged with every copy on one host

Found by a model-made test of membership. While two of three storage hosts were down for 5 s, puts were acknowledged by two nodes of
the third. Its destruction lost 20 of 20.

## Cause

Write quorums, the groups that an outage adds, the end of a move and the feed floor all counted nodes.

## Fix

The write quorum of a group whose members share a host or a zone is raised until any quorum spans the required domains: three of three for
two nodes on one host and a third elsewhere. Writers skip a group whose quorum does not, which covers the maps of earlier releases. The
planner adds no such group, and no move lowers the hosts that hold a write. The log and the bundles stay until a shard is durable on those hosts.

Counting hosts in the writer was rejected. Comparisons, handoffs and repairs all reason from "any write is on `write_quorum` members", and
each would have needed the same change. With a higher number they stay right.

## Evidence

`TestNoWriteIsAcknowledgedOnOneHost` and `TestFeedFloorWaitsForASecondHost`. The reproduction script `commit-acknowledged-on-one-host` passes.

## Cost

Writes are refused while too few storage hosts are up. A group with a shared host waits for all three members. If every group needs one node, its restart
delays commits by over 2 s, until the leader has added a group. A model-made test of the fix found that a stalled disk there stopped commits for good; the planner
now treats it like a full one (`TestStalledMemberOfEveryQuorumGetsNoWrites`).

The delay remains [only after a crash](bug-membership-refusals-and-delays.md). Permanent groups of two would avoid it, and were rejected because their data would keep two
copies. Avoiding it with three needs quorums by domain in the writer, the comparisons and the planner, which was not attempted.
