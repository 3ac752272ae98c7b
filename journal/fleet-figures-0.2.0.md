# Performance on 300 machines

These figures were taken shortly before release 0.2.0. [Later runs](full-cluster.md) used another commit path.

With 60 million objects and all indexes, 300 nodes commit 25,000 to 34,000 folder transactions/s in short runs, and the
`peak` mix at 15,000/s. **They do not sustain `peak` at 25,000/s**, and the p99 target of 25 ms is missed at every rate.
Nothing was lost through a cut-off zone and a power loss on every node.

## Set-up

Separate virtual machines in three zones, f = 2, TLS: 5 voters and 34 gateways with 8 cores, 261 storage nodes with
2 cores, and 20 load generators with 8. Notes have 256 bytes. A round trip takes at least 2 ms, through tunnels that use
the machines' own cores and saturate near 45,000 packets/s. Up to two storage nodes were down during the runs, and others
had stalling disks. Each figure is one run. [The journal](fleet.md) has their order.

```sh
quire-bench load --objects 60000000 --object-size 256 --concurrency 20 --part I/20
quire-bench run --rate 25000 --warmup 8s --duration 14s --part I/20 --start-at T --timeline --json
quire-bench run --mix peak --rate 25000 --warmup 20s --duration 600s --part I/20 --start-at T --timeline --json
quire-bench run --rate 15000 --duration 125s --part I/20 --start-at T --timeline --json   # with failures
quire-chaos record --prefix history/ --duration 125s --think-time 30ms                    # beside it
```

## Targets

| Target | Result | Measured |
|---|---|---|
| `peak` at 25,000/s, p99 ≤ 25 ms, 10 minutes | Missed | About 20,500 versions/s over 10 minutes. The generators were stopped before they reported, so there are no latencies. Some index partitions then took 6 minutes to catch up |
| Capacity per node at 12, 48 and 192 nodes | Not measured | No size has a rate with p99 ≤ 25 ms on this network |
| No tenant stalls over 1 s when one node fails | Not shown | The leader's loss left no second without commits, but hot tenants had timeouts even without a failure |
| Index lag p99 ≤ 1 s, search p99 ≤ 50 ms, under 0.1% refused | Missed | At `peak` 15,000/s, lag p99 was 5.6 s and 5% of the searches were refused, by builders whose workers were busy |
| Rebuild in 15 minutes, commit p99 ≤ 1.5x | Time met, p99 missed | At 25,000/s, 459 of 461 partitions were rebuilt in 42 s. The per-second p99 rose from about 0.13 s to as much as 7.8 s for 25 s |
| Storage node under 2 GiB, voter under 4 GiB, flat for an hour | Met under traffic for 25 minutes; missed during the load | At most 1.8 and 3.4 GiB in the samples. During the load, storage nodes reached 2.1 GiB, and one with a stalled disk ran out of its 8 GiB. Its memory has [new bounds](disk-faults.md), untested at this size |

## Throughput and latency

![Latency against rate](../docs/images/fleet-latency.svg)

| Mix | Offered/s | Committed/s | p50 ms | p99 ms | Failed |
|---|---|---|---|---|---|
| `transactions` | 25,000 | 24,790 | 73 | 518 | 47 |
| `transactions` | 35,000 | 34,050 | 86 | 2,103 | 21 |
| `transactions` | 80,000 | 27,740 | 8,790 | Timeout | 384,030 |
| `peak` | 15,000 | 15,009 | 48 | 191 | 0 |
| `peak` with `--direct-reads`, 9 s | 25,000 | 24,780 | 121 | 3,406 | 1,188 |
| `old-snapshots` | 25,000 | 19,580 | 212 | Timeout | 57,281 |
| `large-bodies`, other commits | 500 | 492 | 27 | 140 | 0 |

The plot's lowest rate is the `large-bodies` run. All of these runs passed their audits. Of the attempts at old snapshots,
29,559 committed and 9 aborted, each with a conflict. Reads of `peak` at 15,000/s took
16 ms at the median and 57 to 65 ms at p99. A commit with 50 MB took 1.3 s at the median, and a body of 300 MB took 4.0 s to
put and 6.7 s to get and hash. The load took 111 s, and the indexes were complete 75 s later. At 25,000 transactions/s the
gateways used 45 cores and the storage nodes 70.

Runs vary widely. In some 30-second intervals about a sixth of the transactions time out, and the intervals match the
redrawing of the hot tenants. [Saturated replicas](hot-replicas.md) cause the same on 59 nodes.

## Failures

![Failure timeline](../docs/images/fleet-failures.svg)

| Event at 15,000/s | Effect |
|---|---|
| Wall clocks step by +3 hours in one zone and -3 hours in another | None visible |
| The leader loses power | The slowest second had 7,400 commits; the median latency reached 0.5 s |
| A zone is cut off | About 2 s without commits |
| The zone returns after 15 s | The slowest second had 10,500 commits; the median latency was normal 4 s later |
| All nodes lose power, and restart within 8 s | No commits for 34 s. One storage machine did not return |

The failures of the first 60 s are the timeouts described above. Afterwards the audit found each of the 60 million files once,
and 16,323 recorded operations had no violation. Neither had 28,742 during the 10-minute `peak` run, nor 48,129 while two
builders returned after over 20 minutes and the indexes were rebuilt; that return happened without the benchmark's load.
Destruction of holders at an acknowledgement was not run at this size.
