# Measuring on separate machines, and where a commit's packets go

On 59 machines a commit cost 22 packets and 35 KB for 1 KB of payload, and the bundle stage took 24 ms although a holder
stores a batch in 2. Nothing said which messages those were or where the time went, and each run was set up by hand.

All figures are of release 0.2.0 with TLS and 256-byte notes, on virtual machines whose traffic crosses a tunnel in user
space, with an MTU of 60,000. Six generators had 4 cores each. Runs were short, and such machines differ by up to 2x.

## Messages

Five voters and six gateways with 8 cores, 48 storage nodes with 2, and 12 million objects. One run of 20 s at 15,000/s,
uniform, with the message counters added: R 2.31 ms, L 34.7, p50 70, p99 144.

| Role | Packets per commit | Socket writes | Bytes | Process CPU µs | Host CPU µs |
|---|---|---|---|---|---|
| Storage | 10.28 | 6.77 | 18,501 | 1,188 | 2,852 |
| Gateways | 9.22 | 7.05 | 11,143 | 949 | 1,527 |
| Leader | 1.33 | 1.13 | 2,597 | 117 | 189 |
| Followers | 1.24 | 0.93 | 289 | 330 | 537 |
| Generators | 2.06 | 1.70 | 2,251 | 368 | 592 |
| Total | 24.13 | 17.59 | 34,781 | 2,952 | 5,696 |

The unchanged binaries then gave 24.05 packets, 33,877 bytes and 3,012 µs, so the counters cost less than the noise.

| Purpose | Methods, requests and replies summed | Messages | Bytes |
|---|---|---|---|
| Listing, twice | `shard.List`, the client's `Read` | 4.00 | 10,426 |
| Bundles to replicas | `blob.Push` 2.55 and 7,355 bytes; `blob.Fetch` | 2.97 | 7,724 |
| Index files and changes | `index.ReadFile` 3,904 bytes; `shard.ReadChanges` | 0.10 | 5,861 |
| Log | `consensus.Raft`, `sequencer.Certify` | 1.42 | 2,240 |
| Bundles to holders | `blob.Put` | 0.66 | 2,225 |
| The client's commit | `Commit` | 2.00 | 2,019 |
| Manifest and destinations | `shard.Get` | 4.04 | 1,315 |
| Snapshots | `sequencer.ReadPosition`, `sequencer.FindLeader` | 1.22 | 730 |
| Feed | `feed.Fetch` | 0.32 | 249 |
| Turn registrations | `gateway.BeginWrite`, `gateway.EndWrite` | 2.49 | 169 |
| Liveness | Pings and their replies, heartbeats, cancellations | 0.98 | 102 |
| All, with the smallest | | 20.26 | 33,084 |

Batching hardly helps: 20.3 messages take 17.6 writes, since each goes to one of many peers. The other 6.5 packets are
presumably bare TCP acknowledgements. Registrations are 12% of the messages and 0.5% of the bytes. The run began two minutes
after the load started, so `index.ReadFile` may include rebalancing; it was 1,055 bytes a minute later.

With the standard skew the totals were 26.1 packets and 38 KB, p99 was 1,537 ms, and 10 transactions failed. The slowest
1% spent 2,614 of their 2,970 ms before their first listing, with 1.16 attempts: they wait, they do not retry.

## The bundle stage

| Mean ms | 1,000/s | 15,000/s | 15,000/s after a restart |
|---|---|---|---|
| Bundle stage | 6.6 | 22.0 | 14.4 |
| A holder's store | 1.2 | 2.6 | 1.2 |
| Certify stage | 5.4 | 12.1 | 20.6 |
| Whole commit | 13.5 | 41.5 | 42.1 |

During the middle run, `ss -ti` on the six gateways gave the kernel's own round trip, as a range of the gateways' means:

| Active connections | Round trip ms |
|---|---|
| To gateways, segments above 2 KB (bundles) | 11.7 to 15.5, mean 13.9 |
| To gateways, small segments | 11.3 to 14.7 |
| To storage nodes | 9.9 to 15.3 |
| To voters | 4.6 to 9.4 |

So 22.0 ms is 13.9 of network round trip, 2.6 of storing, and 5.5 that was not measured: the wait for the slower of two
remote holders, and scheduling. The kernel's estimate can include delayed acknowledgements, so 13.9 is an upper bound.

- Pushes on the bundles' connection were a wrong guess: connections with small messages are as slow.
- Write pacing was another: only the read lane is paced.
- The packet rate fits. A gateway sent 23,000 packets/s, and the threads that carry the tunnel were 60 to 70% busy, while
  the whole machine was at most 51% busy. The gateways with 18% of steal time had 15 ms, and those with 1% had 12 to 13.
- The delay belongs to hosts, not to a stage. After the restart, 8 ms moved from bundle to certify and the sum stayed.

## Three machines

Three servers with 8 cores, 2 million objects, standard skew, R 1.6 to 3.3 ms. Runs took 6 s with one client, 12 s at a
fixed rate and otherwise 10 s. The other system idled on the same machines.

| System | Load | Commits/s | p50 ms | p99 ms | Packets |
|---|---|---|---|---|---|
| Quire | 1 client | 53, 52, 54 | 18.5, 19.3, 18.3 | 25, 26, 25 | 32 |
| PostgreSQL | 1 client | 71, 71 | 13.8, 14.1 | 19, 19 | 19 |
| Quire | 1,020 clients | 10,662, 10,594, 9,873 | 92, 90, 96 | 178, 219, 240 | 2.5 |
| Quire | 12,000/s | 7,886; 8,225 failed | 1,402 | Timeout | 10.7 |
| PostgreSQL | 480 clients | 4,116, 4,039, 4,401 | 85, 62, 77 | 485, 887, 557 | 6 |
| PostgreSQL | 240 clients | 4,399 | 44 | 217 | 5.2 |

Quire's leader was 75% busy and its followers 23%. Under overload the clients sent 15 read requests for each commit.
PostgreSQL's primary was 84 to 88% busy. It had reached 7,800/s on other machines with one standby. Here it had two, TLS,
and full-page writes after a checkpoint; the cause of the gap was not isolated, so 4,400/s is no fair base for a ratio.

## Choices in the tools

| Question | Chosen | Rejected |
|---|---|---|
| Packets | A read-only agent on each host, which counts the interface that the request arrived on | A node metric: PostgreSQL and old releases lack it. All interfaces: a tunnel's traffic crosses three |
| R | TCP handshakes | An RPC: a slow server would raise its own limit, and each peer would need one |
| Slowest 1% | Sums of stage times in logarithmic latency buckets, which add across generators | Keeping every transaction, or a top-k whose k is unknown until the end |
| Stage boundaries | The times at which the store calls the plan function | Hooks in the client, which would change the benchmark's calls |
| Common start | Each generator publishes when it is ready, and all start 4 s after the last | A guessed time, which is lost if early and wasted if late |
| Delay on one machine | A router between TUN devices | netem, which this kernel lacks. A TCP proxy, which hides acknowledgements and answers handshakes at once |

With the router, one client on three nodes had R 3.2 ms, p50 21.0 ms, 35 packets and 15 KB, on a very busy machine and with
20,000 objects. The three real machines gave 2.4 to 2.9 ms, 18.3 to 19.3 ms, 32 packets and 14 KB.

Two mistakes. Three runs with 1,020 clients (10,949 to 13,683/s) failed their audit, because five generators had read
their folders while a run on the sixth was still writing. Without that overlap all passed, and the driver ends each
phase on all hosts before the next. And two concurrent `pg_basebackup`s failed, since one's checkpoint removed the other's log.
