# A transient read error deleted intact data

Found by a model-made test of storage. Reads returned EIO for 0.5 s on every copy, and no byte changed. The holders dropped a
body's index rows, compaction removed its packs, and the status stayed healthy. A put into an uncached page lost the page's
older keys.

## Cause

EIO had been made equal to a failed checksum ([device-errors.md](../device-errors.md)), and each repair began by discarding the
local copy. The tests damaged one node at a time, so a peer always had the data. An audit found the same order in most stores.

| Path | Before | Now |
|---|---|---|
| Read, scrub or compaction of a chunk; read of a batch | Dropped the index entry | Marks it. Inventories omit it, its pack stays, and it is read again with backoff |
| Replay of packs or the bundle log, index rebuild | Skipped records looked like garbage | The segment stays until it reads, or until comparisons prove every group complete |
| Handoff, sealed groups, verification | Ignored dropped items | Count unreadable ones |
| Recovery of a log's last segment | Stored a length that EIO had determined; an unreadable header became invalid for good | Stores nothing, and is repeated |
| Write to a page | The next checkpoint stored the page as lost | The write waits in memory, and no checkpoint begins |
| Store that does not open | Quarantined, and never tried again | Restored by a start at which it opens |
| Journal | Erased after a short replay; truncated at a failed read | Kept until the replica has caught up; the block is read again |
| Raft log | Cut to its readable prefix at the open | The prefix is copied, and the metadata switches at the first write, which follows admission |
| Certifier state, outcome runs | Quarantined; a second error deleted the quarantine | Restored once it verifies, at a start or while there is no leader |

The status has a problem for each node with unreadable items or blob files that no member has replaced.

## Options

- Retrying reads in `internal/storage/disk` only moves the threshold. It was not tried.
- Storing the skipped writes in the checkpoint would let a sole replica run for ever with a bad page. It needs a new format,
  and the journal already has those writes.
- The first version restored the certifier's state at once. `TestUnreadableFiles` then looped, because its fault does not
  follow a renamed directory. A running voter now waits for a leader first.

## Defects of the first fix

A model-made attempt to break it found five, and one that is open. Each test fails on that version.

| Defect | Correction | Test |
|---|---|---|
| Compaction skipped a row whose damage mark had changed since its scan, and removed the pack | Rows are compared without the mark | `TestRelocationMovesAChunkThatIsMarkedMeanwhile` |
| Growth from one node raised the write quorum, which seemed to prove other copies of an unreadable pack | The holder stores the quorum from before the damage | `TestHigherWriteQuorumDoesNotReplaceAnUnreadablePack` |
| A chunk that was unreadable during growth kept one copy under a healthy status | Its holder stays unverified until it has sent it to a write quorum | `TestMemberIsUnverifiedUntilARereadChunkHasAQuorum` |
| A pending handoff and a damaged pack waited for each other | The handoff counts the holders with unreadable data | `TestUnindexedPackDelaysAHandoffOnlyWithoutOtherCopies` |
| Different flipped bits on two holders never healed | A record's two checksums prove its id intact, so only that item is marked | `TestDifferentDamagedChunksOnTwoMembersAreRepaired` |

## Defects of the second fix

A second model-made attempt combined read errors with drains, and found three losses and a hang. The counting proof assumed that
each item is on a write quorum of the current members, which is false after a move that could not copy it. The last three rows come
from reading the code and the tester's other scenarios. Each test fails on that version.

| Defect | Correction | Test |
|---|---|---|
| Growth from one node and its drain deleted its unreadable pack | A leaving member with unreadable data gets a pending handoff, which uses the quorum from before the damage. The joining node enforces that too, since reports lag | `TestDrainAfterGrowthKeepsUnreadableSoleCopies` |
| A node with unreadable sole copies was drained and removed under a healthy status | It is not empty, and its removal needs `--force` | `TestNodeWithUnreadableDataIsNeitherDrainedNorRemoved` |
| With EIO on both copies, a drain of one holder deleted both | Verification also counts former members with a pending handoff | `TestUnreadablePackIsKeptAfterTheOtherHolderLeaves` |
| A member with a damaged header never began its pending handoff | The handoff no longer depends on the comparison's result | `TestUnindexedPackWithOtherCopiesIsReleased` |
| After any rise of the quorum, a damaged pack was never released | The holders are counted against the earlier quorum | The same |
| The forced removal of the other holder released a pack with EIO after the repair | Removed holders lower the stored quorum | `TestUnreadablePackIsKeptAfterTheOtherHolderLeaves` |
| A pack that was readable after a restart kept one copy until the next periodic comparison | Its holder sends the items before it is verified | `TestPackThatIsReadableAfterARestartIsSentBeforeVerification` |

At first only the goroutine that follows the map lowered the quorum. The test then failed once in 50 runs, when that goroutine skipped
the map with the removed node. The RPC that ends each copy now lowers it too.

Rejected: ending no move while a source has unreadable data, since one bad chunk would then block growth and repair for good.

## The journal's history

If EIO on the journal outlasted the 2 s of a start after a crash, the replica took the commits after its checkpoint from the feed, and wrote them
again. Later starts took that overlap for a gap, so older watch positions got `journal_truncated` for good. The index now drops only the
overlapped part. A running replica also reads the segment again, at most 30 s apart, and then puts the older blocks in front of its index.
The format is unchanged. `TestJournalReadErrorAfterACrashKeepsItsHistory` covers repeated starts, with and without a later restart.

## Tests

`TestTransientReadErrorOnEveryCopyLosesNothing`, `TestFormerMemberKeepsAnUnreadableSoleCopy`,
`TestTransientReadErrorInOpenLosesNoRecord`, `TestCommitsIntoUnreadablePagesLoseNoKey`, `TestReadErrorsDuringAStartLoseNoCommit`,
`TestReadsRecoverFromTransientReadErrors`, `TestTransientReadErrorsAtStartLoseNothing` and
`TestTransientReadErrorOnEveryVoterKeepsTheOutcomes` fail on 0.3.0. The reproduction scripts `transient-read-error-deletes-body`
and `transient-read-error-destroys-page` pass with one and three nodes.

## Cost and limits

- Formats: one more byte in a damaged chunk's index row, one more kind of Raft record, and the file `blob/unindexed-quorum`.
- A sole replica with a page that stays damaged stops applying commits at 64 MiB of skipped writes, or at twice the journal's limit.
- A damaged replica waits 1 s before it copies from a peer, and a start that meets EIO takes about 2 s longer.
- If errors outlast those 2 s on every replica, the shard returns only with a restart.
- A damaged replica still empties its store once an undamaged peer reports a durable copy, and not after the transfer.
- The drain of a node with unreadable sole copies does not end until they are readable, deleted or moved away.
- By reading: if such a node is down, and the leader changes before its repair ends, it may get no pending handoff. It keeps its files and
  reports them when it returns, but until then its removal needs no `--force`.
- If damage hides item ids on as many holders as the write quorum, counting proves nothing. [Two exact proofs](bug-last-2-two-damaged-headers-never-heal.md) cover that.
