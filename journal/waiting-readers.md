# The feed of a replica whose reader waits

**Problem.** With leases at the leader, a folder's next transaction reads any replica as soon as the previous record is admitted, so the way from the log to that replica is the serial part of a hot folder.
[On 300 nodes](full-size-outages.md) that wait was 0.3 ms for the middle half and 32 ms for the slowest 1%, beside a follower whose host withheld 51%. A replica waited 100 ms for a silent relay, and the next voter lacked its bundles.
The analysis is model-made. Unless stated, each figure is from one run in simulated time. **Nothing here has run on separate machines.**

## One way to distribute bundles

| Option | For | Against |
|---|---|---|
| [Slices to each reader's relay](bundle-slices.md) | 2.9 KB per commit | No other voter can answer with the bundles. The gateway compresses four times |
| [Relays on gateways](slice-relays.md) | Voters carry no bundles | 0.56 more messages per commit, a wait of up to 20 ms in series, and it needs eight dedicated gateways |
| **Every batch whole to every serving voter** | Any of them answers any replica in one round trip. The gateway sends the bytes that it has stored | 4.0 KB per commit, in as many messages |

Whole batches were already the fallback after any fetch, and often the usual state: separate machines had measured 3.8 KB, and one of two simulated runs of the old code had 4.0.
By calculation, a follower now receives 100 MB/s of batches at 100,000 commits/s, and sends 115 MB/s of frames. The relays on gateways took both off it above 43,000/s. Without them, 59 machines once reached 81,000/s.
If the followers' links become the limit, learners that relay would add capacity with the same mechanism.

A node of 0.6.0 still pushes slices, and above 43,000/s sends them to gateways that now ignore them. Readers then fetch from the holders. A rolling upgrade of ten processes at 500/s had no failure, and passed its audit.

## The demand

- **It is hedged.** When the frame is late by the 95th percentile, the replica fetches from up to two other voters, and keeps its subscription. Only 100 ms of silence replace the relay, for 3 s.
  A substitute has all bundles, so the probes that ended a substitution early are gone.
- **Frames below the demand do not end the wait.** Otherwise a relay that lags, but sends an entry every few milliseconds, cancels each hedge before its answer.
- **It may name a version that is not decided yet.** The relay keeps it, and sends one frame at the decision. A reader of a lower version sends a new demand at once.
- A node that receives no batches no longer waits 2 ms for one, and a fetch of a few bundles is hedged after 4 ms instead of 14.

`go test ./internal/testing/costtest -run ReadAfterWrite -simulate -v`: eight clients each read the key that they have just written, with hops of 1 to 2 ms. Relays are silent toward the storage nodes for 40 ms in every 200.

| Read in ms: p50, p99 | No relay stalls | One of four | Three of four |
|---|---|---|---|
| Before | 9.8, 14.6 | 9.9, 17.7 | 10.2, 38.1 |
| Hedged demands | 9.7, 14.6 | 9.8, 17.7 | 10.3, 29.3 |
| With all changes | 9.7, 14.3 | 9.9, 17.6 | 10.1, 28.4 |

**Wrong guess: that one stalled relay would show.** The gateway's own hedge already goes to another replica, which mostly has another relay. The demand's hedge gains only when it has not, or when several stall.

`TestSimulatedFleetTraffic` with 36 storage nodes, 4 gateways, f = 2, 5,000/s and hops of 1 to 2 ms, with leases:

| Per commit | Frames | Demands | p50, p99 ms |
|---|---|---|---|
| A frame for each entry until the demanded version | 0.52 | 0.15 | 26.6, 55.1 |
| **One frame at that version** | 0.44 | 0.16 | 26.8, 53.7 |
| Also unasked frames, below | 0.66 | 0.13 | 26.8, 53.6 |

**Not kept: unasked frames** (f4d43459, removed in daa8be25). The relay learned from each demand which folder was awaited, and sent that folder's next commits at once.
The reads of the first table fell to 8.4 and 12.5 ms. But a waiting holder's demand reaches the relay before the commit does, so transactions gained nothing for 0.19 messages.

**A test found** that the silence of the old relay counted against its substitute, which was then replaced at once.

## Routing by subscriber

One goroutine routed, and helpers loaded entries and sent frames. Now each partition of the subscribers does all three, and a voter has one for every second processor.
`BenchmarkRouteCommit` has one of four relays of 1,000 nodes, with compression. Three runs on a busy machine:

| Partitions | µs per commit in each | Commits/s that a core allows | µs in all |
|---|---|---|---|
| 1 | 9.4 to 10.7 | 100,000 | 10 |
| **2**, on four processors | 5.6 to 7.7 | 160,000 | 13 |
| 4 | 3.1 to 4.1 | 290,000 | 14 |

Each partition repeats the search for every write. So runs of 32 node ids share one, and a small cluster uses no other.

## Not built: summaries from followers

A gateway needs the summary through its snapshot. A follower learns of a version a hop after the leader, so it would lengthen the snapshot, or leave the newest entries to the leader. With rounds 2 ms apart, those are nearly all.
The leader's answers to rounds take about 50 bytes per commit and gateway. By estimate over half of that is repetition, since overlapping rounds all ask from the same version.
To remove it, the leader would remember what it last sent to each gateway, and a round would depend on the previous one. At 100,000/s with 15 gateways, that would save about 40 of 75 MB/s.

## Lines

The feed, the relays on gateways, the push, the replica's waiters and the transport had 8,030 lines without tests and generated code, and now have about 7,370.
