# Catching up from the journals of peers

**Problem.** The voters keep a million commits for an absent replica, which is 40 s at the peak rate. After that the replica erased its store,
copied every range with its old versions, and then copied the whole journal as a backfill. A zone that returns would do that with a third of all data.

**Design.** Its peers already have the missed commits, restricted to its ranges, in their change journals. The replica probes for them, reads one stream
from each chosen peer, merges the streams by version, and applies the result like a page of the feed. It keeps its store and its journal throughout.

- **The retentions have a stream of their own.** Every replica journals those commits whatever it holds, but a backfill lacks them.
  Reading them from the shard that owns their keys would send a whole zone to three nodes.
- **A replay ends at the version with which a voter refused the feed**, and then asks the feed again. So the node has observed a log position for each
  commit that it stores, which a forced recovery relies on. The rounds shrink, since a replay is faster than the writes.
- **Silence never causes a reseeding.** After a partition the feed answers before the peers do. The replica reseeds only once current peers have answered without the journal.
- **A large commit is read only when it is the next.** Otherwise each of twenty streams could prefetch 64 MiB.
- **The placement is unchanged.** It already counts a replica below the floor as not serving, and does not replace one that is up.
- **Reads.** A replica below the floor used to hold each read for 2 s. A write quorum is ahead of it by definition, so it now refuses at once.

| Option | Verdict |
|---|---|
| Keep more commits in the voters | Rejected. Voters and bundle holders would store and send the whole stream for each returning node |
| Use the call of watches | Rejected. It omits the retentions, is served by replicas that lack keys, and gets 1/24 of the cores |
| Replay across a version gap | Not built. A restore or a forced recovery is rare, and the replica then reseeds as before |
| Always replay | Rejected. Ten minutes of overwrites of a small range can be a hundred times its size. The replica extrapolates from its first pages, and reseeds if that costs less |

A journal may now take an eighth of the disk, up to four times the memory, instead of 4 GiB. The second bound is for the blocks' filters, which stay in memory.
