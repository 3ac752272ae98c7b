# Why runs began with up to 30 s of high latency

Most runs of 0.6.0 on 300 nodes began with 15 to 30 s of latencies of seconds, after the generators' first scan. The suspects were cold connections, the client's routing cache,
the generator's garbage collection, cold pages and the scan's pin. All runs below are on one shared machine with load averages of 90 to 200, one run each, so only large differences count.
The explanation is model-made, and has not been confirmed on separate machines.

**A cold start stalls transactions for a second or a few. The busiest folders then need many times as long to drain their queues.**

## The stall

59 nodes and 6 generators of 0.6.0 with TLS, 1 million objects, 2,000/s, no warmup. Dials, CPU time and resident memory were sampled by role each second.

| Run | Dials in second 0: generators, gateways | p99 ms in second 0 | In seconds 1 to 5 |
|---|---|---|---|
| The first after the load | 371, 0 | 203 | 39 to 88 |
| Right after that | 414, 0 | 240 | 38 to 65 |
| After 130 idle seconds | 276, 363 | 293 | 45 to 65 |

The scan reads through gateways, so the client has neither the locations nor a connection to any home when its first transaction arrives. Connections between nodes close after 2 idle minutes.
With 300 nodes and 12 generators at 500/s, a development build of 0.7.0 had a p99 of 1 to 2.3 s for 7 s, and then mostly under 100 ms. Profiles and metrics were being collected in those seconds too.

The first run did not differ from the second, and no role's CPU time stayed high after second 0. So cold pages, the pin and garbage collection did not show at this size; a namespace 60 times as large may differ.
Fresh memory is a possible further cause: touching 1 GiB of huge pages for the first time took this virtual machine 0.4 to 1.9 CPU seconds, against 0.08 for pages that it had just freed.

## The queue

The workload offers its busiest folders 10 transactions a second, and at full size a turn lasted about 100 ms. A queue with the utilization u needs u/(1-u) times the length of a stall to drain,
and the hot tenants are redrawn after 30 s. `bench/failures --conditions slow-links` lengthens the turns of 11 nodes at 400/s:

| Delay of each packet | p50 ms | Time from the start with a p99 of seconds, with 3 s of warmup |
|---|---|---|
| 2 ms | 98 | 6 s |
| 8 ms | 172 | 15 s |
| 11 ms | 214 | 31 s, which includes the leader's death at 18 s |

The slowest 1% spent 4.4 to 8.8 s in their first read, and under 0.5 s in their commit. On the 300 nodes, their traces had 1,864 ms in `gateway.turn`.
Two clusters then ran side by side at a p50 of about 300 ms. With the cap of 10/s, 283 transactions failed and the p99 stayed near the timeout. With a cap of 3/s none failed, and it stayed under 3 s.

## What follows

A ramp in the generator's warmup would hide the stall, but every election causes the same backlog. So the generator is unchanged. The remedies belong to the commit path: a folder must be
held for much less than 100 ms, and a read should go to a connected replica while its preferred one is being dialed.
