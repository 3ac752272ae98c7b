# Range transfer

A replica needs a range with its retained history when it is new, when a shard moves, when its disk
is empty or damaged, and when the feed has dropped commits that it lacks. One procedure serves all.

## Options

None was timed; the choice follows from what each needs.

| Option | Problem |
|---|---|
| Copy the source's files | Ties the wire format to one engine, and copies damage |
| Copy a snapshot, then catch up from the feed or a journal | A transfer that outlasts retention never converges |
| Apply new commits from version A, and import the history through A beneath them | The store must accept older versions under newer ones. Chosen |

## Procedure

1. Probe a peer. It names what it holds durably, and stops its floors there under a 30 s lease.
2. Start tracking the range at the applied version A. A page fetched for the old ranges is discarded.
3. Import pages of 1 MiB, each of which renews the lease. The local floor stays 0 meanwhile, because
   a reclaimed delete would let a version that is imported later reappear.
4. Adopt the source's floors, mark the range as held, write a checkpoint, and only then report it.

Every 64 pages, and when a source fails, the finished keys become held. The rest is dropped and
starts again at a new A with the next peer. Resuming at the same A was rejected: the next peer had no
lease, so its floor may have passed A. A crash needs no transfer state: a start drops whatever the
checkpoint does not list.

The lease is only for progress. Each page checks the source's floor before and after the read. A
replica that cannot advance asks for no lease, since its retries would freeze the floors without end.

## The change journal

The first version copied no journal, so a watch got `journal_truncated` inside the retention once every replica had
moved or been damaged. These options were compared by reasoning only.

| Option | Problem |
|---|---|
| Derive commits from the imported history | The store keeps 2 minutes and the journal 10, and it omits deletes of absent keys |
| Readers ask the former holders | A drained or dead node has none, and damage is never repaired |
| Copy the journal before the range is held | Up to 4 GiB would delay the return of redundancy |
| Copy it afterward into a separate journal, a backfill | Reads must merge journals. Chosen |

A replica compares where each held key's journal starts with the floor, and fills the gap from any peer. So moves,
reseeding and damage share one path. It answers `unavailable` for the gap until it has filled it. A former
replica keeps its range while it has entries that its successor lacks, which ends with the retention at the latest.
Commits that a byte limit has dropped raise the local floor, so they are not fetched again. The cost under load was
not measured.

At first a replica answered `journal_truncated` after one failed attempt, so a watch ended early whenever the former
holder was unreachable. A gap now counts as lost only after every other member has answered and lacked it. Answering
`unavailable` until the retention ends would be simpler, but would stall a watch for 10 minutes when a byte limit or
damage has really removed every copy. Index builders used to get the truncation early, through an option. They now get
the same `unavailable`, marked as a gap, and compare with a snapshot after 10 s of it. Comparing after any 10 s of
`unavailable` was rejected: every network partition would cost a scan of all keys.

## Never giving up the last copy

- An unassigned range is kept, and kept current, until an assigned replica is durable through the
  version at which the map changed. The probe and the release hold one lock, so two replicas with
  different maps cannot both release.
- A damaged or left-behind replica clears itself only when every range that it holds has an intact
  copy that can follow the feed. Requiring only some would let a wrong report of truncation destroy
  the rest. The price: one lost range keeps that node's other ranges stale until they are moved.
- A store that does not open is renamed, and removed once all ranges are held again.

## Checking

`TestReadsMatchModelUnderFaults` compares reads with a brute-force model under power loss, wiped
disks, arbitrary maps, pins and feed truncation. Of eight planted defects, the first set of tests
missed two: ignoring the source's floors, and applying a page that was fetched for the old ranges.
The model test gave all nodes the same watermarks and fetched bundles in no time. Each of the two now
has a test of its own, and all eight are caught.
