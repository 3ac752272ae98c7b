# Check of voter sessions, backup holds, purged names and spilled marks

A model-made tester that wrote none of these changes read them, and ran dc911ecc as real processes on one busy machine, once for each row.
It saw no lost commit and no wrong answer, and [one regression](bugs/bug-download-cache-fills-tmpdir.md).

| Change | Run | Result |
|---|---|---|
| [Sessions](voter-sessions.md) | 254 rounds on 3 and 5 voters under writes. Each kills f voters, mostly after cutting the others off, and restarts or pauses one more. That has its own disk, an old image, or both in turn, and may have run with another session record. One run began with 0.6.0, an upgrade, a rollback and another upgrade | No version was lost or reused. One of 180 rounds with an image elected a leader; that image was taken just before the kill |
| [Partial snapshots](partial-voter-snapshots.md) | Nine returns, six of them on images, three of those from 0.6.0, and four with a kill after the start. Then 196,746 chosen ids, a third of them aborts, were resent to each voter as the leader | Every outcome was the same |
| [Holds](backup-holds.md) | All 300 objects were deleted and cycles ran during a slow backup. Then came a restart of all nodes, `cluster recover`, two drains, two dead nodes, or the end of erasure coding | Each restore equaled the snapshot |
| | A key was retired instead | The backup warned, and saved the latest version. So a retirement costs it its version, like an expired hold |
| [Restores](backup-speed.md) | 16 files of two followed backups, each with a flipped bit and truncated | Each failure named the file, nothing was served, and the resumed restore was equal, with its history |
| | A prune during a whole and a prefix restore | Equal. Without its file `restoring.*`, the restore failed and stayed fenced |
| | 596 MB in files of 280 KB and 12 MB, against nodes with 512 MiB and one processor | Equal. The nodes took at most 300 MiB, and no other put failed |
| [Purged names](bugs/bug-W204-export-names-purged-keys.md) | Five followers beside 13 purges and four kills | A running or paused one had no gap. One that was stopped for 2 s across a purge had one, and those of 0.6.0 had several. Each warned, and its last state restored equal |
| [Old versioned buckets](bugs/bug-W161-versioned-bucket-keeps-earlier-history.md) | A bucket of 0.6.0 after the finalization, and buckets restored once and twice from snapshots and logs of both releases | Every S3 version was readable for the 9 minutes of the run |
| [Replaced versions](bugs/bug-W73-transaction-reads-half-restored-state.md) | A prefix restore over 65 S3 versions, and a whole restore of the result | All 95 had their bodies |
| [Marks](collection-at-scale.md) | A build with a buffer of 21 ids for each GiB, blocks of 3 and sweep pages of 4, through a rolling upgrade from 0.6.0 with overwrites | All four nodes spilled, and all 781 bodies were intact |
| All | The record checker on that build, seed 9101, with `-backup` and with `-follow`, 16 faults each | 464,590 records and no violation. Two earlier runs with both flags ended in setup errors, from [a port conflict](test-reviews.md) |

**Wrong guess.** A cluster that is restored twice might take the first restore's commit for the start of a versioning, and expire every version. The replay of a log imports the true start, so it does not.

**Not run:** reverts of machine snapshots, two processes of one voter at once, and marks that spill at their real size.

## What a restore that verifies while it writes can lose

No object, and no byte of the backup. It serves nothing damaged, and a restore that overwrites a prefix or erases retentions or quotas still verifies first.
The same damaged body was given to both releases:

| After the failure | 0.6.0 | 0.7.0 |
|---|---|---|
| The outcome of a chosen id that the emptied destination had decided | Committed | Gone: `unavailable`, also after `--abandon` |
| A restore of the earlier, intact snapshot into that cluster | Succeeds | Refused after `--abandon`, since the cluster has objects |
| An empty destination prefix | Accepts writes | Fenced until `--abandon`; then `--overwrite` restores the earlier snapshot |

A successful restore replaces those outcomes too, so only an operator who would have returned to the emptied cluster loses them. The larger cost is time, since the damage can show at the end of the restore.
