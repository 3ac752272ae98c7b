# A watch costs what its prefix writes

## Problem

A model-made check found that 1,000 idle watches used a core, and that 20 resumed ones slowed all other calls. Reading the code gave four causes:

- Every applied block woke every waiting watch. Beside 2,000 of them, one commit made 10,021 allocations.
- A resumed watch decoded every block since its position: 23 MB of allocations for one commit in 100 blocks.
- Its result aliased those blocks, so 100 commits of 1 KB retained 22 MB.
- A gateway took 4,096 watches, because they shared the call limits of a connection and a lane.

## Resuming

| Option | Verdict |
|---|---|
| Each block's lowest and highest key | Useless when tenants interleave. Not built |
| An index of every key, or sorted intervals for each block | Exact for any range, but it sorts or stores something for each written key. Not built |
| Filters that the first reader builds | The first resume still decodes everything, and again after each restart. Not built |
| A Bloom filter of directory prefixes in the block's header | Chosen. Keys that share a directory with their predecessor add nothing |

The filter takes 4.5 bytes per folder transaction, beside 662 compressed ones. It is built when a block is flushed, which is off the
path of applying it. Encoding took 3.8 to 4.4 µs per commit before and 3.4 to 5.9 µs after, in five alternating runs, so its cost is
below this machine's noise. A prefix that ends inside a file name costs as much as its directory, and a prefix with one commit in every block
still decodes them all. Reads therefore also share a few decoding slots, and copy a sparse result out of its block.

## Waiting

Waiting ranges are in a hash table by prefix. A key needs one lookup for each distinct prefix length beyond what it shares with the
previous key. That takes 0.9 to 1.0 µs per commit of 13 keys, with 1,000 ranges and with 100,000. It runs on its own goroutine, because waking
100,000 watches of one prefix would otherwise delay the replica. Applying a block pays an atomic load, and a channel send if anything waits.

A watch that times out skips to the last matched version without reading the journal. That is valid only if the journal followed the
whole range meanwhile, so the skip checks coverage. The model test found that a new range was woken by commits from before it.

## Polling

At one poll every 2 s, 100,000 watches are 50,000 requests per second, and the client's hedging timer would fire 500,000 times. An idle watch now waits
for 15 to 30 s, without hedging. Multiplexing a client's watches into one call would save the goroutine of each, which is probably most of
their memory. It was not built: it needs a second protocol, and would not help HTTP and gRPC callers.

The guess that a stalled replica and a silent connection were the only failures to detect was wrong. A node that is cut off from the
other nodes, but not from the client, sees only idle prefixes. These are the worst delays of the next event in simulated time:

| Design | Node cut off from its peers | Also from the client |
|---|---|---|
| Polls of 2 s | 4.1 s | 1.4 s |
| Long polls | 23 s | 3 s |
| And one quorum probe per second for all watches of a node | 10.2 s | 3.3 s |
| And the client then asks for a fresh snapshot to choose its gateway | 3.3 s | 3.3 s |

Watches with progress events keep the 2 s poll, because programs wait for those events.

## Real processes

`bench/watches` with the old and the new server alternately, three runs each, and the new client. The machine was shared, at load averages of
50 to 97 on 32 cores.

| | Old | New |
|---|---|---|
| 20 resumes from 2 minutes ago | 0.98, 0.56, 1.60 s | 10, 4, 3 ms |
| Their processor time | 3.1, 3.2, 3.5 s | At most 0.03 s |
| Their growth of resident memory | 561, 520, 877 MiB | 0 |
| Cores for idle watches | 1.1, 1.1, 2.3 for 1,000 | 0.6, 0.4, 0.2 for 100,000 |

Without watches, the p99 of gets differed by a factor of 4.5 within one run, so a comparison of phases proves little. Four later runs added
gets through a node without watches. That control shares the client process, so it also hides what the watches cost their own client.

| p99 in ms, before and with 100,000 watches | Gets | Control | Commits |
|---|---|---|---|
| Run 1, whose last phase a full disk ended | 2.2, 5.2 | 2.5, 5.8 | 48, 61 |
| Run 2 | 4.9, 7.8 | 5.7, 8.6 | 34, 32 |
| Run 3 | 9.2, 8.4 | 10.2, 9.9 | 40, 33 |
| Run 4 | 7.3, 8.5 | 8.3, 9.7 | 27, 32 |

Watches over HTTP or gRPC, and of shards on other nodes, were not measured.
