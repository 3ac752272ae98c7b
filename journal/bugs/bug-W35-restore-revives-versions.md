# W35: a restore from the log revived erased S3 versions

**Found by** model-made testers. Versioning or a retention began after the follower's snapshot. The restore gave the oldest entry of each key a wrong version, and served a `null`
version that had been deleted for good.

**Cause.** Packs have no versions, and the export stated them only under a retention. The replay substituted the snapshot's version, which no erasure names.

**Fix.** The first pages of a snapshot's history have the version of every object. The replay also makes those versions readable. For a snapshot of 0.5.0, an erasure in the log at or
below the snapshot supplies the version of its key, so nothing is revived.

**Not repaired.** In a backup of 0.5.0, the other objects under such a retention keep the snapshot's version.

| Rejected | Why |
|---|---|
| Versions in the packs | A new format, and an object that is rewritten unchanged would change its pack |
| A snapshot when the log has a new retention | The instants until it completes would stay wrong |
| A new field of the manifest | A prune by 0.5.0 would delete the files that it names |

**Cost.** A few bytes for each object, in one file for about 65,000 objects, also in a backup that is never followed.

**Tests.** `TestRetentionThatBeginsInTheLogHasTheTrueVersions`, `TestVersionsSpanPagesAndHistories`. The reproduction scripts `restore-revives-deleted-s3-version`,
`restore-changes-versions-under-later-retention` and `restore-revives-deleted-version` passed.
