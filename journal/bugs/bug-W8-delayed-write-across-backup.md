# The date of a delayed write matched after a restore

**Found by** a model-made test of recent fixes. A put waited 2 s for a turn while a backup took its snapshot. After the restore, its date gave 304 for the previous body, and spliced a download.

**Cause.** A gateway sets the change time before its waits. [Restores and forced recoveries](bug-W8-shared-date.md) assumed that a commit ends within the next second.

**Fix.** They now allow 5 s, which covers the timeout of a small commit. Setting the time after the waits was rejected: the bundle that holds it is stored during them.

**Tests.** `TestDateOfASmallCommitThatWaitsAcrossABackupDoesNotMatch` failed before, and the reproduction script `delayed-write-across-backup-matches-date` passes.
Two tests of forced recoveries now write their objects 6 s apart instead of 5 s.

**Cost.** Objects from the last 6 s, not 2 s, count as modified since their own date.

## Large commits

A large commit could take a minute, and any record could be delayed on its way to the leader. A margin of a minute was rejected: every object from that minute would fail `If-Unmodified-Since` with its own date.

A gateway now sets the time after it has stored the chunks, and the leader refuses the record 4.8 s later, by an [append deadline](bug-L13-commits-without-an-id.md).
A large commit then gets a new time and is submitted again. With a bundle of over 1 MiB, that time lies 2.4 s before its expected arrival.

`TestCommitWithASlowBundleHasARecentChangeTime` fails without the deadline. It replaces an expected failure that sent no commit, and asserted a margin of 20 s.
The reproduction script `stalled-small-commit-matches-date` passes.

A model-made test showed that storing a slow bundle twice exceeded the default timeout of `quire cp -r`. From 8 MiB on, a gateway now first stores a sample of the bundle,
and chooses the time from that duration. Assuming the lowest allowed rate was rejected: it would postdate every large commit.
The same test now bounds the duration, and the copy in the reproduction script `slow-bundle-is-stored-twice` takes 7.4 s instead of failing after 10.7 s.

A later test stalled the links for 1.8 s during the sample. The gateway extrapolated that, and slept for 10 s until the change time, in its only slot for large commits.
The sleep is gone, and a slow sample is followed by a second, of which the faster counts (`TestLinkStallDelaysALargeCommitOnlyByItsDuration`;
the reproduction script `short-stall-multiplies-large-commit` passes).

After a backward step of the voters' clocks, their stale samples kept change times ahead for up to 10 s. A node now polls each second while the samples are ahead of
its own clock (`TestChangeTimesFollowABackwardStepOfAllClocks`).

**Cost.** A large bundle takes up to an eighth longer. It is still stored twice if it arrives over 2.4 s later than expected.
If slow links recover directly after both samples, the change time is in the future, by at most 16 s for 64 MiB.
