# A listing depends on the existence of its witnesses

**Problem.** A listing with child prefixes depended on the first key under each, its witness, as on any read key. So an overwrite of `project/logs/current` aborted every
transaction that had listed `project/`, although the listing was unchanged. Records do not mark deletes, so the certifier cannot tell an overwrite from one.

| Option | Cost | |
|---|---|---|
| Records mark deletes, and the certifier indexes them | A log format, a second conflict index and its memory, and work for each move of the main workload | Not built |
| Each delete also writes a hidden key for its folder | More keys in most records, and the deletion of any sibling would then abort | Not built |
| A record field with witnesses and their own version | A log format and a status, for what the guard already does | Not built |
| The gateway checks shortly before it proposes | A frequent overwriter still wins the remaining interval | Not built |
| Witnesses are guard ranges | One file of 83 lines in the gateway, and no format of the log | Chosen |

## The argument

Let G be the larger of a record's snapshot and guard version. The gateway makes a witness a guard range only if it is present at G, or unwritten from the snapshot through G.
The certifier commits only if no guard range was written after G. So the witness exists at the commit, and with the gaps and direct children unwritten, the listing is that of the snapshot.
The transaction is serialized at its commit version, as before. Every other witness is a read key, so its deletion is an ordinary logged conflict.

A write after G gives `StatusNewerWrite`, which decides nothing. The existing path then takes a lease on the guard ranges, and obtains a newer G, so a second refusal needs an expired lease.
Each copy of a record is safe alone, and the first decision of its id holds for all.

| Record | Who advances G |
|---|---|
| It has the caller's guard, and writes a key that it has not read | The caller, after `has_newer_write`. Only a running call may, or a late request could replace a newer write |
| It has the gateway's guard, as over HTTP | The gateway, under that guard's checks |
| It needs no guard | The gateway, without checks |

## Limits

- The deletion of a witness aborts, also if its prefix has other keys. Another witness could be a key that the transaction has itself deleted before it listed.
- The members of a write group keep read keys. Their leader validates their reads, but not their guard ranges. I found this by reading `chain.go`; without the exclusion, a follower commits after its prefix has vanished.
- Above 10,000 witnesses all are read keys, since guard ranges are checked in the serial stage and not by the precheck. That bound is a guess, and was not measured.
- The refused record has ended its folder turn, so its second proposal can lose to the next holder. That is a real conflict on the parent.
- The Go client sends its own ranges, and so needs the dependency `witness`, which a node of 0.6.0 refuses. It does so once a read returns a ticket, which shows a finalized cluster.
  The voters of 0.6.0 know guard ranges, so `listing` needs no gate.
- The certifier does not check that G lies outside a version gap. The argument relies on a gateway that has confirmed G not proposing into a history that has dropped G.

## Checks

`internal/gateway/witnesses_test.go` crosses seven kinds of caller with six changes. Four planted defects each commit after a deletion: no guard range, no presence check, a guard
that advances without that check, and guard ranges in a chained record. The history checker requires an abort if the witness is absent before the commit, and from
cluster version 7 on it accepts one only if the witness was deleted.
