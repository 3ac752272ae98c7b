# Configuration changes outside the Raft library's contract

Found by a model-made reading. A leader must forget what a restarted follower has acknowledged, and the library never lowers a match index
within a term. So the leader applied four configuration changes that no log entry held. The library documents that call only for committed
entries, and its warnings were discarded. No loss was reproduced.

| Option | Verdict |
|---|---|
| Start a new term at each restart of a follower | Supported, but every restart would cost an election and fail the proposals in flight |
| Log the removal and the addition | Supported, but the cluster has fewer voters in between, and the stale match index counts until the removal commits |
| Write the library's private state, or fork it | No better contract |
| Keep the changes, and pin their effects with a test | Chosen |

`TestResetRaftProgressChangesOnlyOneMatchIndex` runs the library with the product's settings, for one to five voters and a learner, each member, and each
set of acknowledgements. The term, log, configuration and other match indexes must stay, and no entry or read may gain a quorum.

The reset took the member's kind from the logged configuration, so it would have added back a voter that a forced recovery had excluded. It now asks the
library (`TestRemovedRaftMemberStaysOutsideTheQuorum`). Warnings and errors go to the node's log, and the library's fatal calls never return.
