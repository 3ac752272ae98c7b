# BBR and p99

**Problem.** On 59 machines, a call between two nodes took about 10 ms where the idle round trip was 2.6 ms. Their kernel's default congestion control is BBR.
Every 10 s it measures the round trip by keeping only four packets in flight for 200 ms, which is 2% of the time.

**Method.** An open-loop echo over plain TCP through `bench/delaynet`, with a round trip of 2.5 ms. All twelve connections of a run shared one process for 23 s.
One run for each MTU, on a busy machine. The cells are p99 and p99.9 in ms; p50 was 3.7 to 4.1 ms everywhere.

| Calls a second, request and reply | MTU 1,500: BBR | Cubic | Reno | MTU 60,000: BBR | Cubic |
|---|---|---|---|---|---|
| 2,000, 2.4 KB and 100 bytes, like commits | **20, 149** | 10, 14 | 10, 14 | 9, 15 | 8, 15 |
| 400, 200 bytes and 6 KB, like listings | **28, 97** | 10, 15 | 10, 14 | 8, 14 | 8, 14 |
| 250, 30 KB and 30 bytes, like the log | **74, 178** | 10, 14 | 10, 15 | 9, 14 | 9, 15 |
| 100, like listings | 10, 13 | 10, 15 | 10, 13 | 8, 13 | 8, 11 |

**Wrong guess:** that this explains those machines. Their MTU is 60,000, where four packets hold enough. A round trip of 7 ± 6 ms showed no difference there either.

**Choice.** On an ordinary network BBR alone would exceed the limit of 25 ms. So both ends replace it with Cubic, or with Reno if the kernel allows the process nothing else.
The bulk lane keeps it, since transfers over long or lossy links are why operators choose it. Any other algorithm stays. The effect on a whole cluster was not measured.
