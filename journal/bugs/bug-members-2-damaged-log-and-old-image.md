# A damaged log and an old image lost commits

Found by a model-made test of membership. Two of three voters had seven commits. One restarted with a flipped bit in the first of those records, and the other on an old image.
Reads returned old data, the versions were used again, and the status was healthy.

## Cause

Only a majority of damaged voters prevented a recovery. A single one counted as an answer with its intact prefix.

## Fix

Each record has the commit index at its time. A damaged voter reports the highest one in any intact record or in its checkpoint. No voter is admitted without a leader while no log
reaches that index, and the status says why. This refuses only a proven loss, so it costs no availability.

`TestDamagedLogAndOldImageElectNoLeader` and the reproduction script `damaged-log-and-old-image-lose-commit` pass, also with a damaged image.

A model-made test of that fix hid the loss behind a former leader's longer, uncommitted tail. The rule now compares the term too
(`TestUncommittedTailDoesNotReplaceDamagedCommits`; the reproduction script `stale-tail-hides-lost-commits` passes).

## Commits that no intact record shows as committed

That rule missed the last commits, for two reasons. After a power loss, damage to the last synced batch looked like a torn write, and was dropped without a mark.
And a voter with known damage still counted as an answer, although it may have acknowledged entries that no other log had.

**The rule.** A damaged voter is now no answer until another log reaches its repair bound, the last entry that it may have acknowledged. The voter model allows damage on any
node besides a minority of old images, and finds no violation. With `ignoresRepairBounds` it loses a commit.
A first form also waited beside a voter that had never restarted. A damaged voter now counts like an old image if only a minority is recovering or damaged (`TestRunningVoterAdmitsADamagedLeaderBesideADormantVoter`).

**The tail marker.** Each batch also writes the position of its last entry to one of two files beside the log. That gives an exact bound after any damage to the log, even the loss of its directory.

| Attempt | Result |
|---|---|
| Tell a flipped bit from a torn write by its sectors | Rejected on paper. Recycled segments have arbitrary old content, and a zeroed sector equals an unwritten one |
| Write only the position, in the same sync | Rejected on paper. It can outlast its batch in an ordinary power loss, which would then need an operator |
| Sync the position after the log | Built. It doubled the log's latency, and `TestAStalledVoterBecomesTheDeferredOne` failed |
| Sync the position and a copy of the batch concurrently with the log | Chosen. A start completes the log from the copy, so it need not tell damage from a torn write. A batch over 256 KiB, or one that replaces entries, syncs its position afterward |

**`cluster recover`** dropped the commits that a damaged log proved, once the node on the old image was stopped. While that node ran, it blamed the network. It now refuses in both cases, and says to start that node on its current disk.

## What cannot be decided

A leader has an entry that no follower received, all lose power, and that entry is damaged. The three disks equal those after a commit on the leader and one follower, which an old image then replaced.
So the voters wait, and `cluster recover` continues.

If both the last batch and its marker file are damaged after a power loss, the disk equals one that never finished that sync, and counts as an old image. Alone, that loses nothing (`TestDamagedLastBatchAndMarkerLoseNoCommit`).
Beside f old images, the commit is lost without an error. No rule at the start can refuse only that case: a power loss during the leader's sync, before any follower has the batch,
leaves the same voter files, and must need no operator. Syncing the marker after the log was rejected above for its latency. [That conclusion was wrong](bug-L20-damaged-tail-marker.md).

## Evidence and cost

`TestDamagedLastCommitAndOldImageGiveNoWrongAnswer`, `TestLossOfTheLastSyncedEntryIsRepairedOrReported`, `TestForcedRecoveryKeepsCommitsThatADamagedLogProves` and `TestForcedRecoveryDropsADamagedUncommittedEntry`.
A voter writes small batches twice, with two concurrent syncs. A log of an earlier release gets its marker at its first start.

The sync of the marker was not measured alone. With it and all other fixes, one client's median commit takes 3.2 ms against 2.7 ms for 0.3.0.
