# A node that dies with a damaged pack needs a forced removal

**Open**, and a regression against 0.3.0. A model-made test restarted one of four nodes with a zeroed record header, and killed it as soon as the status
reported that. After the repair all 40 bodies were readable, but `cluster remove` answered that data would be lost (2 of 2 runs). The removal succeeded with
0.3.0, and without the damage. In a cluster of three, an empty node at the same address replaced such a node.

By reading, `addPendingHandoffs` and `validateRetirement` use the dead node's last report of unreadable data, even if all other members are verified.
No fix was attempted: those members may lack items from before a rise of the write quorum, so the report would have to state that quorum.

`TestKnownIssueDeadNodeWithAnUnindexedPackNeedsForcedRemoval` shows it.
