# The audit log

## Problem

An operator must be able to tell who changed what and when, administrative calls included. `versions` answers that for one key, and `changes`
has only each key's last write. The folder transaction may pay nothing for it. The options were compared by reasoning.

## Writes

[History rows](retained-history.md) already have each write's time, principal and move source, so the log of a prefix is one more query.
But rows are in key order, and a reader wants the order of the commits.

| Option | Against |
|---|---|
| A second copy of the rows in version order | Twice the writes, and a quiet tenant scans the commits of all others |
| Each page has the lowest 1,000 versions of a replica's scan | Each page scans the prefix in a whole run, of up to 14 million rows |
| Pages in key order, which the Go client sorts in windows | Chosen. An HTTP caller sorts for itself |

The client halves its window whenever it holds 200,000 writes, and keeps the discarded ends for the following windows. A test with random
versions bounds the transfer at four times the writes. Windows of a fixed width in versions were rejected: versions jump by 2^40 at a restore.

## Administrative calls

| Option | Against |
|---|---|
| In the Raft command of each call | Atomic, but tokens, the map, indexes and retentions take four different paths, and voters hold all their state in memory |
| Rows of one hidden key, under a permanent retention | Any retention makes every replica look up each written key |
| One empty hidden object for each call | Chosen. Backups already save such records |

The rule table of the public API decides which methods are recorded, so a new administrative method is covered without a change.

At first the record followed the call, so a node that died between the two lost it, and the call kept its effect.

| Option | Against |
|---|---|
| The record in each call's Raft command | Recoveries have no such command |
| An intent that must commit first | A recovery, or a revocation on full disks, would never run |
| An intent only on the node's disk | Destroying that node loses it |
| An intent that commits first, or after 1 s is synced to the node's disk | Chosen. Two commits for each call, and 1 s more without a leader |

The result replaces the intent, so a crash leaves `outcome_unknown`, and refused calls are listed too. A node that can store the intent nowhere refuses the call, and
the client tries another. [Other nodes keep a copy](bugs/bug-KL14-audit-record-on-one-disk.md) of such an intent.

Each record takes two versions. So nothing is recorded before the first retention, and a cluster that uses no history counts versions as
before. The history checker showed this at once: it reported three versions without a transaction, one for each drain. It now reads the records' versions.
