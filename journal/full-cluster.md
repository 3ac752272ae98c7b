# The new commit path on 300 machines

**Question.** 59 machines hold 25,000/s. Do stripes, relays and the map work with 60 million objects on 280 storage nodes, does `peak` hold 25,000/s there, and what limits
`transactions` near 100,000/s? One machine has neither the memory for that namespace nor the cores for that rate.

**Second question.** `peak` failed on searches and on the packets of 15 gateways. Does it hold with cheaper searches, working read owners and 24 gateways?

Both clusters had busy hosts, which withheld up to 68% of a machine's time. R was 1.9 to 2.4 ms. Each row is one run of 15 to 75 s, and every audit of the 60 million files passed.
Two generators of each cluster were starved by their hosts; rows marked (*) leave them out.

| Gateways, build | Offered/s | Commits/s | p50 ms | p99 ms | Failed |
|---|---|---|---|---|---|
| 15, ce2b3337 | 25,000 | 23,245 | 121 | 9,585 | 3,086 |
| | 60,000 | 49,377 | 703 | Timeout | 121,133 |
| | 25,000 (*) | 24,846 | 34 | 232 | 0 |
| 15, without the bursts below | 25,000 (*), during a collection | 24,779 | 39 | 199 | 0 |
| | 60,000 (*) | 59,094 | 81 | 681 | 0 |
| | `peak` 25,000 (*) | 24,391 | 205 | 1,405 | 64, and 17% of searches |
| 24, with [cheaper searches](search-cost.md) | 25,000 | 24,680 | 67 | 647 | 0 |
| | `peak` 25,000 (*) | 24,284 | 120 | 7,598 | 2,681, 0.5% of reads and 3% of searches |
| | 15,000 (*), with `index drop` | 14,936 | 38 | 111 | 0 |

**What works.** The load took 100 to 120 s, and its indexes 74 to 106 s more. After SIGKILL of all 300 idle nodes, the cluster was healthy 8 s after their start. Dropped indexes were rebuilt within 70 s under
load; most seconds kept a p99 of 65 to 120 ms, and two episodes reached 460. At the end, voters had at most 3.0 GiB and storage nodes 1.4 GiB.

**Bursts at the voters.** In the third row a Raft commit took 10 ms, against 3 on 59 machines. Each status call made the leader call all 300 nodes at once, and every generator asks each second.
Those calls now share one spaced round. Frames to 70 subscribers are now 50 ms apart instead of 20. Together that lowered the median second's p99 from 183 to 80 ms; they were not timed apart.

**The limit is packets.** 300 machines are slower than 59. A commit takes 15 packets at 25,000/s and 11.5 at 60,000/s, against 8.5 at 30,000/s and 6.6. Between a gateway and a storage
node nothing is left to batch, so a registration costs two packets and a bare acknowledgement. Builders' chunk fetches add one message per commit. At `peak`, 15 gateways sent
27,000 packets a second each, and bare TCP to them took 20 ms. With 24, one gateway lost 60% of its time to its host. Reads cannot leave their owner while it still
answers, which probably caused that row's tail; it was not isolated.

**Next.** Give read owners penalties like [those of homes](home-penalties.md). Send a commit to the owner of its destination's home, which by estimate saves one packet in eleven.
