# Retained history

## Problem

An overwritten or deleted object was gone after the read window of two minutes. A prefix should keep its history for weeks: any
instant readable, a file's versions listed with time and principal, and a tree reverted. The targets are a folder transaction
within 15% of its capacity with a retention and 2% without one, flat memory at 10 million versions, and an old listing in 50 ms.
A commit may gain no round trip, and the design must outlive the feed and the size of shards.

## Where old versions live

These were compared by reasoning. Only the last was built.

| Option | Against |
|---|---|
| Keep the read floor low, as a pin does | A read follows its page's undo chain through every later write. The chains have no time or principal, are not scrubbed, and stop pages from merging. One floor for each tenant travels in the watermarks |
| Keep the change journal for weeks | It is ordered by version, so one key's history is a scan of everything |
| The gateway writes history keys in the transaction | A blind write must first read the old value: a round trip. Records and bundles double |
| A second engine, such as Pebble | Its own checkpoint, transfer, repair, scrub and full-disk rules. It applied 13 keys in 17 to 19 µs before any compaction ([shard-store.md](shard-store.md)) |
| A background task copies old versions before the floor passes them | A deferred checkpoint drops the old versions below it, so a crash loses those that the task had not copied at its start |
| Rows next to their live key | Every live listing steps over them: 2.6 to 6.1 ms after 1,200 commits in the same journal entry |
| One append-only log for each folder | 3 page edits for each folder transaction instead of 13, but a get scans all later changes of its folder, and a shard may end inside a folder |
| Rows ordered by key and version, in a separate region of the same page store | 13 scattered page edits for each folder transaction |

A row describes one write of one key: its time, principal and move source, and the value that it **replaced**. The store derives it
in the page edit, where that value is at hand, so there is no read. Keeping the replaced value instead of the new one means that
setting a retention copies nothing, live values are not stored twice, and each row expires by its own time alone.

The mapping from keys to rows preserves order, so a key range owns exactly one row range. Checkpoints, the scrub and eviction see
ordinary pages. Transfers, the damage scan, the collector's scan and size estimates run their code once more on the row range. The
rows are a function of the commits, so the journal's replay rebuilds them, and they add no byte to the journal.

An import cannot derive rows, because it applies commits before it has the values that they replace. It therefore copies the live
keys first, notes its applied version, derives rows from there, and copies the earlier rows.

## How replicas learn the rules

A replica must know, when it applies a commit, whether to keep rows. Otherwise it has a permanent hole.

| Option | Against |
|---|---|
| The cluster map | One rule for each of 100,000 tenants would travel with each change of the map, and the feed would have to wait for the map |
| The gateway marks the bundle | Every record would depend on the rules, and every gateway would need them at each snapshot |
| Replicas poll for the rules | A replica that catches up applies commits first |
| Hidden keys, whose commits every replica also receives | The table is in each node's memory and checkpoint |

With the last, a rule and a purge have an exact version, backups have the rules, and the feed needs nothing but one more range.
A replica that skips commits takes the table from the source of its first import.

Rules add up: a key is kept as long as any rule above it says. With the longest prefix winning, the history of a range would be
that of its weakest part, and a narrow rule could erase what a wide one promised.

## From a time to a version

Only voters see every commit, so a global table of times would be a new replicated structure of up to 1,000 points a second.
Instead a time resolves, for a prefix, to the version before the next commit under it. Commit times never decrease, so that
state is exact, and the same on every replica. The price is a scan of the prefix's rows.

## Erasure and the collector

The collector assumes that a chunk enters a commit only from a descriptor that exists at the cycle's version. A revert copies a
descriptor from a row, which might be erased between its read and its commit. So reads refuse a row first, and erasure follows
only after every commit that was planned before is decided and below the range's read floor. A cycle below that floor fails.

A purge makes the earlier versions of every range that overlaps it unreadable. Omitting only the purged keys was rejected:
a revert of the parent folder would take them for new files, and delete them.

Replicas erase at different times, so the collector's scan omits the rows that its replica is entitled to erase. A replica over 30 s
behind the log serves no history, or it could offer a purged row whose chunks are gone.

Erased rows and swept chunks were not enough for a purge. Ten minutes later, a search of all files still found a 60-byte body in each
node's batch log, journal and two store files, and a small chunk can stay in a dense pack for good. Tracking which files hold purged
bytes would need durable state in four stores. Instead each node, for two days after a purge, repeatedly retires its log segments and
store files and compacts every pack with garbage. The bodies then left three simulated nodes in 9 minutes. The price is a rewrite of
the shard store for each pass, at a mean of 256 KiB/s but at least twice a day.

## Clocks

The first version expired rows by commit time alone. A forward step of most voters' clocks, or of a sole node's, would have erased
all history. The certifier now records each rise of commit time that log time does not cover, and durations skip those. Detecting
the steps on each replica was rejected: replicas would disagree, and one could release chunks that another still serves. After
such clocks are corrected, commit time runs at a sixteenth of its speed, so history is kept too long, never too briefly.

## Wrong guesses

- A time was to resolve to the last write at or before it. For a quiet prefix that is the horizon itself, which the next sweep or
  another replica has already passed, so a read of yesterday would fail.
- Rules were to have their duration in the body. Backups save only empty hidden objects, so it is in the metadata.

## Measurements

All on a shared 32-core machine at a load average of 25 to 115, so totals are noisy, and shares of a profile say more. Capacity was
not measured. `quire-bench run --rate 3000` for 65 s on three nodes with 400,000 objects and 201 retentions, three alternating runs:

| Per commit | Before | No retention | A retention on every tenant |
|---|---|---|---|
| Server CPU, µs | 1,401, 1,245, 1,337 | 1,426, 1,329, 1,476 | 2,074, 1,369, 1,533 |
| Disk KB, from 5 s after the load | 85, 72, 74 | 77, 45, 98 | 201, 71, 91 |
| Page edits and checkpoints in one node's profile, last run | 3.3% | 4.6% | 17.9% |

Without a retention the totals are 2 to 10% higher, of which the profile explains 1.4 points; encoding the moves takes 0.1%. These runs
cannot confirm the target of 2%. With a retention, the rows take about 13% of a node's CPU at this rate, and will take more at capacity.

One node with 4 GiB, and so 256 MiB of cached pages, after 429,000 transactions, which is 5.6 million rows:

| Quantity | Result |
|---|---|
| Resident memory at 1.4, 2.7, 3.8 and 5.6 million rows | 2.0, 2.3, 2.4 and 2.4 GB |
| The store's files | 3.3 GB, with its garbage |
| Disk writes per commit | 48 KB over the run, 68 KB at its end. The node committed 1,900 of the 3,500 offered per second |
| An old listing of a folder over HTTP, p50 and p99 | 1.7 and 7.1 ms; 1.1 and 6.1 ms for the latest |
| A file's versions, 9 on average | 1.0 and 3.1 ms |
| Resolving a time for the largest tenant, of 69,000 files | 144 ms, at worst 290 |
| Its 111,000 changes, with their origins | 11 s |
| A batched revert of 138,000 files | 1.1 s |

**The weak point is the write amplification once the rows exceed the cache**: each of a transaction's 13 rows then reads and writes
a page, and evicts live pages. The page directory also stays in memory, at an estimated 10 bytes for each row. One buffer in front of
the rows would not help: merging 100 MB into 2 GB still rewrites every page. [Sorted runs](history-runs.md) have since replaced
the rows in pages, and the scans of `changes` and of a time.
