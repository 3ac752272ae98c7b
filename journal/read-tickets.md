# Read tickets: who may read below a purge

**Problem.** [W27](bugs/bug-W27-erased-version-is-read.md): for a read window after a purge, a raw read with an `offset`, a `start` or a `history_snapshot`, an old client and `AtSnapshot` got the purged body.
Two readers of one version need different answers: one that was open before the purge must finish, and a new one must fail. The node guessed which it had, from the request's form and a table of 65,536 recent snapshots.

| Option | For | Against |
|---|---|---|
| Present the id of a pin that was committed before the purge | No secret | A transaction or a snapshot has no pin for its first 20 s, so a purge would end them, or each would cost two log entries. Nodes see only a summary of the pins, so each read would ask a voter |
| A read round for every read at a stated snapshot | No new field | Every later read of a transaction pays a round, needs a leader and misses the cache. Backups and downloads end at any purge |
| **A ticket: a version and its keyed hash, in every response** | No state, no call, any node verifies it | 19 bytes in each response and later request. Old clients have none |

A ticket proves what the pin would: the caller was reading before the purge. It is valid while the read window or a pin keeps its version. That pin may be another caller's, but the holder could have made its own.
It is a bearer value, and grants no key that the caller's token lacks. A ticket below the snapshot yields one for that snapshot, which is weaker. The following backup needs that: it reads above its pin,
and with a new ticket for each pin, a purge within its lag of a second would leave a gap in the log until the next snapshot.

**Reads without a ticket** must know every acknowledged purge. With `history_snapshot` they come from clients of 0.6.0 and from the S3 gateway's grouped writes, which state a snapshot to save a round.
So the purge waits instead of the reads: a gateway reuses a read round for 250 ms from its start, and a purge answers 300 ms after its commit. That is at most four rounds a second on an idle gateway.
The table of recent writes then usually shows that no purge lies between, and the read keeps its cache and waits for no later commit. The lease ends by either the monotonic or the wall clock,
like that of confirmed versions, so a suspend ends it too. Without `history_snapshot`, erasures apply too. A put into a suspended bucket is one and cannot wait, so that read takes a round.

**Why `history_snapshot` still limits erasures.** Otherwise every put into a suspended bucket would end the listings and backups of 0.6.0.

**Upgrade.** A node of 0.6.0 refuses an unknown field, so tickets begin at cluster version 7. Until then a stated `history_snapshot` is trusted, as before. The guesses are deleted in both cases.

**What the tests found.** A batched fresh read reaches the handler with its snapshot filled in, and so looked like a new read of the past: S3 heads beside erasures got 503. It now gets a ticket first.
The fault tests read from a partitioned node like an open snapshot. Without a ticket every such read was refused, which one of them noticed, and which made the others check less. They now sign one.

**Not covered.** [Watches and exports](bugs/bug-W204-export-names-purged-keys.md) got tickets later. A search answers at the version of its index. A read with `min_snapshot` asks for a stale state, and can get one from a lagging home.
