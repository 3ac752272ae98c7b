# A new blob group on a dead node blocked its removal

**Problem.** The planner takes a node for up until its heartbeat is overdue, so it can create a group on one that has just died. Every inventory began unverified, and the first proof
needed all members. The survivors therefore never verified the group, its repair ended with a pending handoff, and `cluster remove` demanded `--accept-data-loss` until the audit, one upload lease later.

| Option | Verdict |
|---|---|
| Create groups only after a round of fresh heartbeats | Narrows the window only: the node can die before the first comparison |
| Take a group that is absent from the stored map for new | Unsafe. An old image has an old map too, and may have lost items of that group |
| No writes until all members have confirmed the group | The groups that are added during an outage would start later, and the map gains a state |
| **Read the next group id from a confirmed leader, after the start and after each damage or suspend** | Chosen. The holder cannot have lost an item of a later group |

Such a holder counts as a verified source while the group has its first epoch. It still reports itself verified only after a comparison with sources that intersect every write quorum.
A survivor that restarts before that comparison stays unverified, as for any group. `TestGroupCreatedOnADeadNodeIsVerifiedOnlyByIntactMembers` has the three cases.
