# One client's latency

**Problem.** One client's folder transaction took 2.1 to 2.5 ms at p50 and 6.4 ms at p99. PostgreSQL takes 1.4 and 2.2 ms.

## The floor

A transaction is five round trips of 70 µs (read, read round, commit, bundle, Raft) and two rounds of syncs. A probe wrote
1,000 bytes to each of one to three files at once and synced them, 600 times. The table has the time until the second sync
(or the only one) was done, in µs, on a machine with a load average of 10. An earlier series took up to twice as long at p50.

| File | 1 writer: p50, p99 | 2 writers | 3 writers | CPU per sync, 3 writers |
|---|---|---|---|---|
| Growing | 273, 1,057 | 491, 1,608 | 548, 1,417 | 242 |
| Written before | 206, 1,589 | 398, 2,239 | 412, 1,122 | 181 |
| Written before, `O_DIRECT` | 228, 816 | 396, 1,687 | 339, 1,055 | 139 |

The nodes share one virtual disk, so a quorum's sync costs twice a single one. The floor is 350 + 2 × 500 = 1,350 µs while
the logs grow, and 1,150 µs once they reuse their files. One client takes over a minute to fill its first segment, so the
benchmark sees the former. Half of PostgreSQL's latency is below either.

## The trace

A scratch build wrote a timestamp at each handoff in all three processes. These are medians over the middle transactions of a
run, on a machine with a load average of 40, which stretched every step; the transaction took 5.5 ms.

| Step | µs | Above the floor |
|---|---|---|
| Previous answer to the read's arrival; read's answer to the commit's arrival | 606; 700 | The client and its sockets |
| Read round; the rest of the read | 458; 160 | |
| Planning and encoding | 186 | |
| Start of the bundle write to the local holder; to a remote one | 166; 344 | The local call ran first |
| Bundle write and sync, and the answer | 918; 247 | |
| Proposal to the leader's own write; to a follower's | 233; 325 | The writer waited for the mutex, which the proposer held while sending |
| Log write and sync, and the answer | 642; 150 | |
| Answer to the start of the apply | 357 | The applier waited for the mutex, which was held while two commit notifications were sent |
| Apply, and the answer to the gateway | 189 | |

Three commits address the marked steps: "Send Raft messages after releasing the mutex", "Let pipelined Raft appends carry
the commit index" and "Send a blob write to a remote member before the local sync". The guess was 0.15 to 0.3 ms. On an idle
machine the first two changed nothing measurable: p50 was 2.48, 2.38 and 2.21 ms before and 2.20, 2.53 and 2.23 ms after.
The third was not timed there. The busy machine had made those waits look larger than they are.

## Why p99 is three times p50

The suspects were the journal's syncs, timers and the indexes. In the trace, 22% of the slowest 2% of the transactions
overlapped another sync of the cluster, against 6% of the middle ones. But leaving all of those out moved p99 only from 9.8
to 9.6 ms. The slow transactions were twice as slow in every stage, the read included, which has no disk and no timer.
The probe's own p99 is 2.6 to 8 times its p50. So on a shared machine the tail is the disk's and the host's. The trace was not
repeated on an idle machine, where the journal's share may be larger.

## Sharing the two syncs

- **Overlapping them** needs the record to be proposed before its bundle is durable, which the design forbids.
- **One file for both on a follower** would let one batch's bundle share a sync with the previous batch's record. That helps
  only under load, and puts bundles in the log's queue, which the design forbids too.
- **Deferring the third sync** does nothing for latency here: the second of two syncs ends when the second of three does.
