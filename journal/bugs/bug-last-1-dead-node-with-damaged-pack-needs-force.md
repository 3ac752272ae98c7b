# A node that died with a damaged pack needed a forced removal

A model-made test restarted one of four nodes with a zeroed record header, and killed it as soon as the status reported that. After the repair all 40 bodies were readable, but
`cluster remove` answered that data would be lost.

**Cause.** The leader kept using the dead node's last report of unreadable data, which only that node could withdraw.

**Fix.** The leader counts the copies for a node that is down, as the node would have: fewer holders than the write quorum are down, unverified or damaged. The report now has the quorum
from before the damage, since the members may lack older items after a rise. With a quorum of 1 the removal still needs `--force`.

`TestDeadNodeWithAnUnindexedPackNeedsNoForcedRemoval` and `TestDeadNodeWithPossiblyOnlyCopiesNeedsForcedRemoval` show both. The case was not repeated on real processes.
