# Snapshots beside the read

Homes, their turns and registrations have since been replaced by [folder leases](folder-leases.md).

**Problem.** Since [every attempt is fresh](bugs/bug-W10-stale-attempt.md), the home of a folder ran a read round for it. With many homes
a round has one caller: six messages to voters, and a reply that summarizes all commits since that node's last round. On 24 storage
nodes at 4,000/s, rounds were 5.1 of 16.9 server messages per commit, and a third of the leader's bytes.

## Options

| Option | Sequential round trips | Result |
|---|---|---|
| The home runs the round (0.4.0) | 2 | The leader's peers and bytes grow with the storage nodes |
| The home asks a gateway | 3 | Not built: one more round trip, and still one call for each transaction |
| The client asks the voters | 1 | Not built: the leader's peers grow with the clients |
| The home trusts its registrations | 1 | Not built: they are advisory, and a lease would make safety depend on a clock |
| The client asks a gateway while the home reads (kept) | 2 | One call for all transactions of a client's millisecond |

The home answers at its applied version A. The gateway returns a fresh version S, and a version E since which nothing under the read's
folders has changed. The answer stands, at max(A, S), if A ≥ E. Otherwise the home reads again in the same turn, with a round of its
own. A transaction that waited for its turn has the gateway's answer by then. A gateway that forwards a read does the same, and a home
that is a commit gateway keeps its own shared rounds.

## What the plain design missed

- **Seals name A, and the commit names S.** A client must not be able to present an old descriptor at a later snapshot, since its chunks may
  be collected. Certifying at A would have checked the destinations at a stale version. So a seal carries the low 32 bits of A, and the gateway
  uses it only if its own table shows no write since; otherwise it reads the source. The commit goes to the gateway that took S, whose table
  covers S. That costs 250 bytes per listing. A field in the commit request would be smaller, but clients of 0.4.0 would not send it.
- **A replica of a dropped history** can have A ≥ E with other contents. Direct reads excluded that by a timeout. E is now at least the end of the
  last version gap, which needs no clock.
- **Tokens with a prefix** could not call `ResolveVersions`. With CRC-32 as the hash, a tenant could name a folder that shares another's bucket.
  The leader now keys SipHash with a random seed, and a new seed resets a gateway's table.

## Gain of this change alone

Simulation: 5 voters, 6 gateways, 12 storage nodes, f = 2, one client process at 3,000/s for 3 s, 150,000 objects, a round trip of 2.1 ms and
syncs of 1.05 ms. Three seeds. Messages include the client's.

| | Before | After |
|---|---|---|
| Messages per commit | 22.3, 22.1, 21.9 | 19.4, 19.1, 19.3 |
| Of these, to and from voters for snapshots (seed 1) | 5.3 | 2.0 |
| p50 ms | 18.8, 18.7, 18.7 | 18.4, 18.3, 18.3 |
| p99 ms | 44.6, 44.4, 43.0 | 41.7, 42.7, 40.2 |

The remaining 2.0 are a fixed 1,000 rounds a second, so they fall with the rate. Reads per commit stayed at 1.01. A client interval of 2 ms
instead of 1 ms saved 1.8 messages and cost 0.9 ms at p50 (one seed), so it stays at 1 ms.

## Costs

- E covers a folder's whole subtree. A transaction on a folder with busy subfolders, or whose first read includes a key of a busy parent, usually
  reads twice. The standard workload has neither, and that case was not timed. Buckets for direct children and single keys would narrow it.
- Only commit gateways get summaries now. A read sent to another node waits for its replica's feed, and is not cached.
- Storage nodes still run rounds for second reads, for `TakeTurn`, for clients of 0.4.0, and once in 5 s to confirm their history.

**Checks.** `TestConfirmedAnswerEqualsAReadAtTheFreshSnapshot` is a seeded model with lost and reordered summaries, leader changes and a forced recovery.
It is not exhaustive. A planted defect keeps the stale answer.

With the pushed feed, `TestNoAttemptOfTransactReadsAStaleSnapshot` stopped catching its planted defect: the healed partition delivered a frame ahead of
the forwarded read. The homes now stay cut off from the voters while the read reaches them. Both planted defects then failed it in 15 of 15 runs.
