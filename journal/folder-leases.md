# Folder leases at the leader

**Problem.** At full size the slowest 1% spent [112 ms of 240](full-size-outages.md) waiting for their folder's turn. A turn lived at one replica, the folder's home, which could not be hedged. It ended only when that replica had applied the commit.
Inbound moves registered at the destination's home, and the leader ordered them by the tickets that the homes returned. Turn slots, the client's backlog and home penalties existed to repair the effects of that one machine.

## Design

The leader sees every snapshot request and every record, so it can order both. [The manual](../docs/commit.md#contention) has the rules.

| Question | Choice | Rejected |
|---|---|---|
| How does a request reach the leader? | In the gateway's read round. Only a waiter makes a call of its own, 5 to 7 in 100 | A call for each transaction |
| A held record must not delay its proposal | The leader keeps it, and returns an id. The gateway claims it with a copy, which an uninformed leader takes as a resend | A call for each record; a stream of outcomes, which needs its own handling of losses; returning it, which puts a round trip between the holder and the held |
| Does the next holder see a record that is in flight? | Each grant names the last admitted record of its folder | Counting on the holder alone. At 10 inbound moves a second and 6 ms in Raft, 6% would abort |
| How long does a holder block records? | Three mean holds, or 500 ms for a retry or while its own record is held | The whole term: one stalled client would stall each folder that writes into its own. Eight means changed nothing in the simulation |
| Range leases | The same package, driver, ids and gate, but their own table | One table. Ranges need fairness between kinds, cooldowns and guard groups, and their scan is linear |
| Memory | A principal gets at most as many entries as remain free | Evicting from the longest queue, which scans |

The leader's table costs 1.6 µs for a transaction, on a busy machine. Deleted: `data/turn`, `homebalance`, registrations, the arrival order, turn slots, turn recovery and the client's backlog.

## The first version was slower

`TestSimulatedLatency` has no stalls and no cost for a packet, so it shows only the serial cycle of a busy folder. The p99 in ms, for three seeds:

| Build | Round trip of 4.2 ms | 7.5 ms |
|---|---|---|
| Turns at homes | 81, 85, 85 | 180, 206, 190 |
| The grant follows the certification | 91, 96, 95 | 206, 287, 255 |
| **The grant follows the append, with an expected version** | 83, 88, 86 | 181, 211, 188 |

A home got its commit pushed, and answered at once: 1.5 round trips from the certification to the next client. A grant after the certification needs three, since the replica has yet to ask its relay.
So the leader grants when it appends, and predicts the version of the last relevant record. The next holder's read waits for that version at a replica, beside Raft. If a record in flight aborts,
the prediction is too high. A busy cluster then reaches it one entry later; an idle one never does, and the gateway asks again after the usual duration of a batch.

A prediction that was too *low* doubled the aborts, to 0.7 to 0.9%: it skipped an entry that had ended out of order. The remaining aborts were all pairs of holders that write into each other's folders (73 of 73 in one run).
They are 0.4 to 0.5% against 0.3% before, when an inbound move could delay the next turn.

## A wrong guess: all reads through gateways

Without homes, a read through a gateway has as many round trips as a direct one, and every client would take the same path. I deleted the client's direct reads. Then I asked separate machines, with the question written first:
do leases shorten the p99, and what does the listing's way through the gateway cost? There were 59 nodes with 6 gateways and 6 million objects; each row is one run of 20 to 25 s.

| Rate | Build | p50, p99 ms | The floor's | A hop to a gateway, ms | A gateway's packets and KB sent for each commit |
|---|---|---|---|---|---|
| 10,000/s | Turns at homes | 19.6, 37 | 10.7, 21 | 1.0 | 6.0, 8.4 |
| | Leases, through gateways | 20.5, 48 | 12.1, 25 | 1.3 | 9.1, 15.9 |
| 20,000/s | Turns at homes | 19.9, 53 | 11.9, 23 | 1.2 | 4.0, 7.3 |
| | Leases, through gateways | 34.1, 108 | 15.1, 45 | 2.3 | 6.2, 15.7 |

The gateways' tunnels were the limit, and every hop of a commit passes them. So the direct read came back, as the first try of a Go client. Other callers, waiters and clusters before their finalization use the gateway's path, which is commit 49900a84 unchanged.

The hosts of a second cluster changed within seconds, so one run rotated the variants every 2 or 5 s. These are medians of the seconds' values:

| Variant | Result | Kept |
|---|---|---|
| Direct first, against always through gateways, at 25,000/s | A p50 of about 30 against 37 ms | Yes |
| Folders that have just missed go through gateways, which learn of a write a round trip earlier | A p99 of about 115 against 110 ms. A first version marked half of all folders, through collisions | No; commit 5e158b2a has it |
| A term of four recent commits instead of 350 ms | No visible change | No |
| The client's calls for snapshots 1 ms apart, instead of up to 4 | p50 27.4 against 26.6 ms, and 26.1 against 26.0 | No |
| The faster of two gateways takes the snapshot, and so the commit | p99 51 against 65 ms, and 55 against 62 | Yes. I had deleted it with the direct reads |

## After the independent check

[A tester](folder-lease-check.md) found no wrong answer, and three defects under overload.

- A canceled poll now ends the wait of a caller without a turn id.
- The first read at a gateway now passes the node's admission. HTTP callers with a timeout of 250 ms then recovered within 2 s of a pause, in one run; before, and in 0.6.0, they never did. [A second tester](commit-path-check.md) still saw the collapse on a starved machine, and on one hot folder.
- **Open:** a transaction that queues or is refused has listed its folder for nothing. With 6,000 callers on 200 folders, replicas listed 3.6 times for each commit. The rate was 1,500 to 2,700/s against 1,700 to 3,100/s for 0.6.0,
  in one run each on a busy machine, and fell to about 400/s when that machine was starved. The remedy would be to read after the grant where the queue is long.
