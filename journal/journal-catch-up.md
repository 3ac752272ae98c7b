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

**Above the feed floor.** [On 300 nodes](full-size-outages.md) the voters had kept a whole zone's 3 million missed commits, so its 92 replicas read the feed. Each fetch scans all commits, and the voters give that a quarter of their processors.
A replica read 35,000 commits a second, and gained only 10,000. One that is not a voter now prefers its peers from a backlog of 250,000 commits. That replay ends at a position that a heartbeat has brought,
reads only peers that are nearly current, and falls back to the feed instead of reseeding.

| Option | Verdict |
|---|---|
| Keep more commits in the voters | Rejected. Voters and bundle holders would store and send the whole stream for each returning node |
| Use the call of watches | Rejected. It omits the retentions, is served by replicas that lack keys, and gets 1/24 of the cores |
| Replay across a version gap | Not built. A restore or a forced recovery is rare, and the replica then reseeds as before |
| Always replay | Rejected. Ten minutes of overwrites of a small range can be a hundred times its size. The replica extrapolates from its first pages, and reseeds if that costs less |

A journal may now take an eighth of the disk, up to four times the memory, instead of 4 GiB. The second bound is for the blocks' filters, which stay in memory.

**Measured**, one run, with three processes, 500,000 objects and a limit of 300,000 commits instead of a million, on a machine with a load average of 67 on 32 cores.
A replica that had missed 433,000 commits replayed 905 MB, and the cluster was healthy 16.8 s after its start, while 3,948 of 4,000 transactions/s committed.
That is about 35,000 commits/s, and no stage used more than half a core. With a read window of 20 s instead of 2 minutes, the replica chose to reseed after 4 MB, and was healthy after 8.5 s.

With 15 processes, 48 shards and 1,000 transactions/s, one zone of four storage nodes was paused for 85 s, past a limit of 50,000 commits and the repair delay. Each replayed 4 to 22 MB and was current
within 1.2 s. The cluster was healthy after 8.6 s, no transaction failed, and the audit passed.

The first guess was that a reseeded byte costs four replayed ones. With the [new import](current-state-first.md) both run at 50 to 65 MB/s, so the factor is now 2.
No replay of 1.2 million commits was run: the disk had no room for it.

## Concurrent reads, built and reverted

1.2 million commits in 20 s need about 64,000 a second. Profiles of a replay of 200,000 commits of 1.2 KB, beside 4,000 transactions/s on three processes, showed why it is slower. The replica applies a commit in 15 µs, and
was idle for two thirds of the time. One peer reads all pages in turn, at 13 µs of processor time for each commit, and waits for a core in between. So the stream started up to four reads at once, each at the predicted end of the last.

| Build | Commits/s | Healthy after | p99 of the whole minute |
|---|---|---|---|
| One read, alternating with the next row | 31,000; 37,000 | 7.5 s; 6.2 s | 70 ms; 35 ms |
| Four reads | 41,000; 46,000; 44,000 | 7.5 s; 6.0 s; 6.2 s | 91 ms; 2,134 ms; 224 ms |
| One read, six earlier runs | 28,000 to 37,000 | 7.1 to 8.6 s | 34 to 911 ms |

The load average was 45 to 127 on 32 cores. The replay gained a quarter and read a tenth more, the target stayed out of reach, and the foreground may have paid, since the source charges its budget only after a read.
The commit "Read a peer's journal with several calls at once" has the code, and a later one reverts it. Even an idle replica stops near 66,000 commits/s, so the target also needs a cheaper apply,
or a source that sends its stored blocks without decoding them.
