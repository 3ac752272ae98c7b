# Tokens leave the cluster map

## Problem

A platform needs a token for each customer. Tokens were [rows of the cluster map](access-control.md), so each creation copied all of them,
every node stored the whole map again, and every later map change carried them. Hence the limit of 1,000, and no expiry.

## Options

| Option | Verdict |
|---|---|
| Differences of the map's list | Each node still syncs the whole map for each creation: about 12 MB at 100,000 |
| Hidden objects | Authentication would depend on a shard, also for `/metrics` in an outage |
| Self-contained secrets, and a bitmap of revoked serial numbers in the map | Two histories reuse serial numbers, and S3 sends only the access key id |
| A table in the certifier's state, which nodes follow by revision | Chosen |

The table is one copy-on-write B-tree that holds all indexes. A checkpoint candidate and a reader thus take it in constant time, and a refused
change just drops its copy. The checks run when the entry is applied, not under a lock of the leader, so concurrent creations share syncs.

A former token stays as a row, which tells the nodes of its end. Former id owners and other former tokens have separate limits: with one limit,
a table full of owners would drop each new revocation at once, and every node would reload everything.

Expiry is a change that the state machine makes at the first entry whose commit time has passed it. It so reaches connections, watches and
the S3 gateway as a revocation does, and one wrong clock decides nothing.

## Recoveries

A node used to [infer revocations](bugs/bug-SEC8-recovery-revives-token.md) from its stored map. It now appends each revoked id that it sees to files of its own,
without a limit, and a voter adds those of its table and its unapplied log. An id is never reused, so the node sends all of them to any
other history, and needs no fork point. The inference remains for a node whose map is still that of an earlier release.

The migration is one map change: the entry that sets `has_migrated_tokens` moves both lists into the table. A kill leaves it undone or done.

## Cost

Two clusters of three processes, probed alternately on a machine with a load average near 100. Medians of 200 calls, in ms:

| Tokens | Create | Get with a token | Revoke |
|---|---|---|---|
| Under 200 | 2.7, 2.5, 2.5 | 0.25, 0.19, 0.29 | 3.5, 3.4, 4.0 |
| 100,000 | 2.3, 4.3, 3.2 | 0.18, 0.44, 0.23 | 3.5, 5.0, 4.1 |

`BenchmarkCreateAndRevoke` took 150 us at 100 tokens and 143 us at 100,000. 64 clients created 100,000 in 29 and 40 s, and listing them took 0.5 s.

Each certifier checkpoint at first wrote the whole table: 8.6 MB and 30 ms of encoding for 100,000 tokens, every 5 s under load, beside the Raft log (`BenchmarkTokenCheckpoint`).
A file that is rewritten after each change would gain nothing where tokens expire all the time. So a checkpoint stores its difference to a file, which is replaced once that
exceeds 1/32 of the rows. An unchanged table now costs a file name, and 14 ms in the background to walk it. Snapshots still carry the whole table.
