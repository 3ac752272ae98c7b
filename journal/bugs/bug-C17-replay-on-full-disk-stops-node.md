# A replay on a full disk stopped its node (C17)

Listed as KC4 by a model-made review, and reproduced in a test. A node that restarted with less memory or less free space than before exited, if the replay of its journal needed over half of its memory.
That took its vote and its bodies away too, although its peers had all its shards.

**Cause.** A full disk takes no page of the store, so the whole replay stays in memory. The start had no way on without it.

**Fix.** If each shard of the node has another replica, the start is repeated without the replay, and treats the journal like one that returns EIO. The replica is at its checkpoint, reports that, and catches up from the feed or
from its peers. It keeps the journal until then, so that a start with more space can still replay it. It answers `unavailable` for changes that it cannot supply, never `journal_truncated`.

**Limits.** A shard's only replica still exits, with the remedy: it has neither a place for the data nor another source. If every replica skips its replay, they serve nothing until one restarts with more space or memory, as its log says.

**A wrong first version.** A replica at the initial version resets itself once any of its ranges has a copy. After a skipped replay, that would have deleted the journal of the other ranges. It now needs a copy of each.

**On real processes,** one of three nodes was killed after 400 MB of overwrites, and restarted with 512 MiB beside a program that kept its disk full. It skipped the replay, served, and was healthy 8 s after space was freed.
Three earlier tries with new keys did not reach the limit. The one that was examined had written a checkpoint.

**Tests.** `TestReplicaWithPeersStartsWithoutAReplayThatExceedsTheMemory` covers both the peer's copy and the journal as the only one. `TestReplayOnAFullDiskStopsBeforeItExceedsTheMemory` has the sole replica.
