# Capacity of 0.5.0 on separate machines

**Questions.** Earlier runs lasted 8 to 75 s, so none was a sustained capacity. One machine has neither the cores nor the network for these:

1. Do 59 nodes hold 40,000/s for 3 minutes with a p99 within the limit, and `peak` with fresh indexes? What does a commit cost there?
2. Do 3 nodes hold 20,000/s, and how do they compare with PostgreSQL on the same machines?
3. Does capacity grow from 12 to 48 and 271 storage nodes?
4. Do 300 nodes hold `peak` at 25,000/s for 10 minutes with flat memory, and what does an index rebuild cost the commits?

**The hosts were overloaded, so none of them is answered.** They withheld up to 66% of a machine's time, from PostgreSQL's runs up to 33%, and later lost three idle machines. R was 1.3 to 4.7 ms.
The build had the changes to [the collector](heap.md), and these runs cannot exclude a regression through them. Every audit of the 59 nodes passed. The 300 machines were not started.

| Nodes | Load, seconds | Commits/s | p50 ms | p99 ms | Failed | Highest steal |
|---|---|---|---|---|---|---|
| 59 | 5,000/s, 20 | 4,968 | 58 | 222 | 0 | 59% |
| | 15,000/s, 20 | 14,771 | 77 | 1,426 | 3 | 66% |
| | 40,000/s, 180 | 32,259 | 593 | Timeout | 662,743 | 65% |
| | 60,000/s, 20 | 48,524 | 1,797 | Timeout | 41,576 | 57% |
| | 80,000/s, 20 | 48,039 | 7,516 | Timeout | 232,853 | 59% |
| | 100,000/s, 20 | 56,014 | 9,265 | Timeout | 734,256 | 56% |
| | `peak` 15,000/s, 40 | 14,274 | 150 | 6,631 | 2,398 | 65% |
| | `peak` 25,000/s, 180 | 21,962 | 418 | Timeout | 356,943, and 23% of searches refused | 62% |
| 3 | 4,000/s, 20 | 3,957 | 48 | 123 | 0 | 55% |
| | 12,000/s, 20, twice | 11,591; 11,871 | 80; 90 | 4,878; 4,026 | 10; 12 | 58% |
| | 20,000/s, 180 | 14,736 | 1,991 | Timeout | 805,264 | 36% |
| | 1,200 clients, 20 | 17,039 | 63 | 207 | 0 | 36% |
| | `peak` 8,000/s, 40 | 7,894 | 99 | 1,090 | 117 | 43% |
| | One client, twice | 60; 26 | 14; 37 | 40; 73 | 0 | |
| 3, PostgreSQL | 240 and 480 clients, 15 | 6,863; 6,722 | 31; 51 | 97; 375 | 0 | 33% |
| | One client, at an R of 1.0 ms | 123 | 7.1 | 23 | 0 | |

At 15,000/s a commit took 8.4 packets, 23.6 KB and 1,809 µs of server CPU. Under `peak` one storage node fell 57 s behind, and its machine's memory, page cache included, reached 90%. That was not examined.
An hour earlier, on quiet hosts, [the same layouts](failures-at-peak.md) ran 30,000/s and 12,000/s at a p99 of 36 to 45 ms.
