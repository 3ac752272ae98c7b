# A crash after growth deletes a pack that returns EIO

**Open.** A model-made test of [the fix for read errors](bug-L11-read-errors-delete-data.md) made the pack of a running single node return EIO, and added two
nodes. The status reported 13 chunks without another copy. After SIGKILL and a restart, the node deleted the intact pack: 13 of 20 bodies were on no disk,
and the status was healthy (2 of 2 runs; no loss without EIO). One run with three nodes, in which the other holder's disk was replaced before the crash, lost
13 too. With 0.3.0 a read fails as well, but the bytes stay on the disk.

By reading, `updateUnindexedQuorum` stores the earlier write quorum only for unindexed segments, and not for damaged items. The replay after the crash turns the
pack into an unindexed segment. It gets the current quorum of 2, so one holder with unreadable data counts as proof of another copy. An untested fix is to store
that quorum for as long as the node has any unreadable data.

`TestKnownIssueCrashAfterGrowthDeletesAnUnreadablePack` shows it, and passes without the crash.
