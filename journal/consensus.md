# Consensus: threads, log and snapshots

## Problem

Every commit waits for one Raft entry, and every fresh read for one ReadIndex round. The log holds a minute
or more of entries, up to 10,000 a second, so it cannot stay in memory.

## Decisions

These follow from reading etcd's Raft library v3.7.0. The alternatives were not built or timed.

| Decision | Instead of | Why |
|---|---|---|
| One mutex; whoever has input steps Raft and sends | The library's `Node` goroutine | No handoff between a proposal or an acknowledgement and the network. Only the disk and the state machine have goroutines |
| Entries count as stable for Raft once they are in the in-memory log; acknowledgements wait for the sync | Stable after the sync | The library applies only stable entries, so a slow local disk would delay commits that two other voters had synced |
| Uncached entries are placeholders of the right length, loaded by the sender or the applier | Disk reads in `Storage.Entries` | A lagging follower would hold the mutex for each read, and the library panics on a read error |
| Raft is told at once that committed entries are applied; the applier follows the commit index by itself | Acknowledging after `Apply` | Replaying a minute of log would delay configuration changes and elections |
| A state machine ahead of the log is a normal state | An intent record around a restore | One case covers applying before the sync, a crash between restore and log reset, and a damaged log |
| Each record carries term, vote and commit index | Separate hard state records | A change of the commit index alone writes nothing. 20 sequential entries cost a follower 20 syncs |
| A repeated empty append or acknowledgement is sent once per tick | Sending all | The library sends an append after each heartbeat response, and acknowledges each commit notification |
| A leader keeps up to 4 GiB below its checkpoint for live followers | Compacting to the checkpoint | Otherwise a transfer that outlasts a checkpoint is repeated forever |

The tick is 30 ms and the election timeout 300 to 600 ms. Timeouts count ticks, and a starved process drops
ticks, so its own pause expires nothing. Heartbeat responses wait for no disk.

## Measurements

Taken on a busy 32-core machine, as a guide only: three voters in one process on one disk, in-memory
network, 2 KiB entries, two runs (`go test ./internal/ordering/consensus -run '^$' -bench . -benchtime 4000x`).

| Operation | Time per operation | Allocations on all three nodes |
|---|---|---|
| Propose, 1 proposer | 0.96 and 1.27 ms | 260 |
| Propose, 8 proposers | 0.33 and 0.35 ms | 161 |
| ReadIndex | 18 and 29 us | 81 |

In the CPU profile of those runs `fdatasync` took 34%, `pwrite` 8%, and everything under the mutex 22%.
The first lever is therefore fewer and cheaper syncs. The segments were new, not yet recycled.

In simulated time, 20 leader failures cost a mean of 385 ms (maximum 505) with 3 voters and 362 ms
(maximum 480) with 5, from the power loss to the next commit.

## Size of the entries

A move writes two keys that end in the same name, and prefix compression stored it twice. 6,000 records from the standard
namespace, best of five passes on a busy machine:

| Encoding | Bytes per record, 1 per entry | 30 per entry | Encode, decode per record at 30 |
|---|---|---|---|
| Prefix compression (0.1.0) | 623 | 614 | |
| The same, entry compressed with s2 | 441 | 404 | 0.54, 0.18 µs |
| The same, with zstd fastest | 405 | 321 | 2.2, 0.6 µs |
| A key's end copied from an earlier key (kept) | 442 | 431 | Not timed apart |
| The same, with s2 | 443 | 407 | 0.40, 0.11 µs |
| The same, with zstd fastest | 451 | 373 | 1.3, 0.4 µs |

The copies get nearly all of s2's gain, and records stay readable in place: the feed and the log cache share one buffer, where
a compressed entry would need a second, plain one on every voter. On top of them s2 saves 6% and zstd 13%, so entries are
not compressed. In the cluster the log went from 1,890 to 1,290 bytes per commit over three voters.

## Messages

Messages leave after the mutex is released, and a commit notification waits for the next append while a later entry is
uncommitted. 100 pipelined entries then cost the leader at most 210 messages, where each commit used to add one per follower.
The first version held notifications on a 2 ms timer whenever proposals were frequent. It made followers lag behind a
sequential writer, which a test caught, and the rule without a timer replaced it. Neither change shows in timings on an idle
machine: see [commit-latency.md](commit-latency.md). One voter's deferred syncs are in [deferred-syncs.md](deferred-syncs.md).

## Defects found

- The library answers a sole voter's ReadIndex from the commit index before the term's first entry commits.
  After a restart that index lags, which gives a stale read. Reads now also wait for that entry.
- The library refuses a snapshot whose configuration omits the receiver, as any checkpoint from before its
  addition does. The receiver adds itself as a learner.
- Ours, found in 2 of 300 seeds of `TestRandomFaults`: a restarted leader refused to send a checkpoint above
  its stored commit index, and could not commit until a follower had that checkpoint.
- Not a defect: when a one-way loss ends, delayed pre-votes can make the old leader a candidate of an old
  term (10 of 60 runs). The test first counted that as an election. It now requires no election while the
  fault lasts, and the same leader and term after it ends.

## Split votes

Timeouts take only 10 values, so voters with aligned ticks often time out together, grant each other's pre-vote and
both campaign. Three splits in a row exceed the 5 elections that `TestPartition` allows. A pre-candidate now ignores its
granted pre-votes until the next tick if a simultaneous one has a more recent log, or an equal log and a lower id. This
only drops messages, so it cannot affect safety.

| Failovers with several candidates, in simulation | Before | After |
|---|---|---|
| 3 voters | 117 of 1,000 | 0 of 3,000 |
| 5 voters | 179 of 1,000 | 1 of 3,000 |

## Planted defects

Each of these was planted alone and failed the tests: acknowledging before the sync, skipping recovery, no
floor, acknowledging while recovering, counting a restarted voter's vote, keeping the match index, trusting a
heartbeat's commit index, only clamping it, reading before the term's first entry, and compacting during a
transfer.
