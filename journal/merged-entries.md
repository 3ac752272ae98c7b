# Merged log entries

**Problem.** An entry held the records of one batch, at the indexes of their bundles. A record that waited for a home left a placeholder, and took
an entry of its own: half of all entries. The log's messages followed the number of gateways, so each gateway lengthened its batch interval
with their number, to 13.6 ms for 34. The batcher called back into each commit to learn whether it was late.

## Design

- A record names its batch and index. One byte suffices while the batch is that of the previous record, and bodies merge by concatenation.
- A commit stores its bundle, and then either joins its batch's proposal or leaves the batch. A late record joins the next proposal of any batch,
  and records without a bundle take the same way. The batcher calls nothing back.
- The leader merges the proposals of each millisecond into one entry. It checks each one's append deadline at that moment, and refuses it alone.
- Read rounds, a client's snapshot calls and the leader's entries share `pacing.Queue`.

## Gain of each change alone

The simulation of [parallel-snapshots.md](parallel-snapshots.md), on top of that change. Batches have about three commits there.

| Change | Messages per commit | p50 ms | Kept |
|---|---|---|---|
| None | 19.4, 19.1, 19.3 | 18.4, 18.3, 18.3 | |
| Merged entries, 1 ms apart | 19.0, 18.6, 18.7 | 18.4, 18.4, 18.4 | Yes |
| 2 ms apart instead (one seed, against 19.5 and 18.2) | 18.3 | 18.5 | No |

The gain is small with one client process, which sends to one gateway at a time. The change is kept for its bound: about 1,000 entries a second
whatever the gateways, while an entry takes over 1 ms. On three nodes it saved 0.5 messages and cost 0.3 ms (one seed).

**Intervals that follow the duration.** On a saturated machine a batch took 25 ms, and one still left every 2 ms. An interval now grows to a third of its
operation's mean duration, up to four times its base. Three nodes on an idle 32-core machine, three runs, always with the fixed interval first:

| | Fixed | Stretched |
|---|---|---|
| 512 clients, commits/s | 27,701, 30,457, 28,003 | 28,993, 28,610, 31,918 |
| Messages per commit there | 4.97, 4.88, 4.93 | 4.78, 4.78, 4.77 |
| 22,000/s, p99 ms | 73.5, 44.2, 35.1 | 27.7, 29.2, 21.7 |

The rates are within the noise, and the order may explain a part of the p99.

## Not built: holders confirm to the leader

The plan was to send the records to the leader at once, and have the holders confirm there. But a record is not ready until its destinations' homes
have answered the gateway, which takes the same round trip as the holders, without their sync. So the gain is at most one sync. An unsafe build whose
holders acknowledge before they sync gives that bound: p50 17.3 against 18.2 ms (one seed). The price is three or four more messages per batch at the
leader, and records in its memory that may never become ready. The same bound applies to a bundle's sync beside the log's on three nodes. Both
become worthwhile only when registration leaves the path between store and propose.

## Wrong turns

The first version ended the registrations in a `defer` that ran before the outcome was set. Every commit then sent `EndCommit`, which released
the next turn before its predecessor was applied: 3% aborts instead of 0.2%. Only the counts by method showed it. `TestCommitCostsStayBounded` now does.

The size limit of a merged entry was declared and never applied, so concurrent large proposals could have exceeded the limit of an entry. The linter found the unused constant.
