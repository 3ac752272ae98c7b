# Shard store and change journal

All figures are microbenchmarks on an in-memory file system, taken on a busy 32-core machine (load
average near 25), three runs unless stated. They rank options; they are not capacity figures.
Commands: `go test -run '^$' -bench . ./internal/data/shard/store/pebblestore ./internal/data/changejournal`,
with `-benchtime 50000x` for the apply benchmark.

The default store is now the one in [page-store.md](page-store.md). The Pebble store remains as the
reference of its differential test. Its span cache and benchmarks were removed; commit e033c17 has them.

## One replica per node

A store, journal and feed poll per shard would cost one sync and one poll per shard, and a split
would have to move data. A node instead has one applied version for all its ranges, and tracks which
ranges are complete. The price: damage or a truncated feed makes the node copy all its ranges again.

## Baseline layout: one Pebble key per version

Writes are blind, Pebble's log is off, and the change journal is replayed after a crash.

| Operation | Cost |
|---|---|
| Apply one folder transaction (13 keys) | 17.3-19.2 µs (31 µs in one earlier run) |
| Apply and later reclaim it | 97-109 µs |
| List 51 entries of a quiet folder | 11-16 µs, 6 KB, under one allocation |

Apply and reclamation each run on one goroutine, so by these figures a node applies at most about
55,000 transactions/s and reclaims about 12,000/s. Above that, dead versions accumulate on disk while
reads stay exact. This store cannot meet the CPU target; the interface in `internal/data/shard/store` and
its conformance suite exist so that a page store can replace it.

Pebble flushes memtables when it likes, so after a crash the store can be ahead of its checkpoint
metadata. Replay is therefore idempotent, floors are stored in the same ordered stream as the
deletions that they permit, and reclamation stops at the applied version. Without the last rule, a
replayed put could outlive the delete that was reclaimed concurrently.

## Dead versions in a busy folder

A folder at 10 transactions/s collects 1,200 commits in the 2-minute read window.

| Option | List 51 entries after 1,200 commits | Verdict |
|---|---|---|
| Step over dead versions, seek past long version chains | 2.6-6.1 ms | Too slow |
| A second Pebble table of live keys | Not built | Doubles the writes, and Pebble's own tombstones remain until compaction |
| Latest state plus an undo log in version buckets | Not built | Needs a read per write, and a seek per bucket for old snapshots |
| Cache the live entries of key spans where a scan passed mostly dead versions | 1.0-1.1 µs | Chosen |

The cache is bounded at 128 MiB and keeps about the last 32 to 64 writes of a span. A snapshot older
than that, and the first listing after an eviction, still pay the first row's cost.

The first draft loaded a span at the last commit that the store had applied. An import can bring
newer versions than that, so the span missed them; an import now raises that version.

The first read arena started at 1 KiB per call and grew fourfold: 21.6 KB and 3 allocations per
listing. Continuing in a pooled 32 KiB block gives 6.2 KB.

## Reclamation

Each apply also writes its keys to a queue ordered by version. When the highest floor passes a
record, its keys are pruned; keys under a pin move to a table ordered by key, which is swept only
where a floor has changed. Work is proportional to writes, and a pin holds back only its own range.
An in-memory queue was rejected by arithmetic: 30,000 transactions/s for 2 minutes is 47 million keys.

## Journal blocks

`Append` only links decoded commits into memory. Encoding, compression and the sync happen 150 ms
later on another goroutine, or after 1 s for progress without commits.

| Encoding of a synthetic folder transaction (one run) | Bytes |
|---|---|
| Bundle format | 1,091 |
| S2 over a block of 128 | 744, at 1.8 µs per commit for encoding and compression together |

With three replicas that saves about 1 KB of the 7 KB disk budget per commit, so blocks are
compressed. The synthetic names share more text than real ones may.

With the benchmark's names, and manifests of Zipf text, S2 shrinks 1,440 bytes to 1,100.

A commit that lies wholly in the node's ranges is now journaled by copying its bundle. Encoding it
again took 2.4 µs per commit in a cluster profile, and the copy about 0.3 µs in a later, noisier one.
Segments are recycled. The commits kept in memory rose from 32 to 64 MiB, because an index that lagged
spent 5 µs per commit decoding blocks from disk; the gain of that was not measured.

## Long feed pages

Polling, loading and applying took 26 µs per commit on one goroutine in a cluster profile, which would
limit a node to 38,000 commits/s. For a page of over 96 commits, a second goroutine loads the next block
during each apply, and blocks grow from 96 to 512 commits. Shorter pages have no handoff. The gain was
not measured: the machine was too busy to reach that rate.

## Waiting reads

The first read above the applied version cancels the idle poll, and the next poll asks for
`applied + 1`. Asking for the highest waiting version was rejected: a change stream may wait for a
version that does not exist yet, which would hold back every read. 100 waiting reads cost one poll.
