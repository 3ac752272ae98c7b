# A busy leader sends entries through followers

**Problem.** A record has 0.45 KB, and the leader sent it to four followers. On [59 machines](medium-cluster.md), 40,000/s offered took the leader's link to 116 MB/s.
A log entry then took 500 ms, the leader was marked as slow and replaced, and its successor met the same limit.

| Option | Verdict |
|---|---|
| Halve the records | Keys already share prefixes and copy equal names. Hashes instead of names would halve them, but a range read could no longer be checked exactly |
| Compress entries | Not built. The rest is names and hashes, so the estimate is a quarter, on the leader's serial path |
| Send only to a quorum, and let the others fetch from followers | Not built. It needs a second protocol for catching up, and relays on those followers would lag |
| **Each of two followers forwards to another** | Kept. Raft sees the same messages on a longer route, so safety is unaffected |

Acknowledgements and heartbeats stay direct. Empty appends take the forwarded route too: they would otherwise overtake entries and be rejected. A commit now waits for
both forwarders or for one route of one and a half round trips, and two relays learn of it half a round trip later. So forwarding begins only at 40 MiB/s of direct
appends, or about 23,000 commits/s. If a follower on a route acknowledges nothing for an interval, all appends are direct for a second. One stalled forwarder still leaves a majority.

`TestBusyLeaderSendsEntriesThroughFollowers` counts two copies of each entry instead of four, and then cuts the links between the followers.
