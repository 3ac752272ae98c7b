# An unreadable journal counted as truncated

**Found by** a model-made test of read errors. While every copy of a change journal returned EIO, a watch within the retention got `journal_truncated`. The entries were readable again later.

**Cause.** A read error raises the journal's start until a reread succeeds. The replica found no member with the hidden commits, and so counted them as lost.

**Fix.** While EIO hides commits of the journal or of a backfill, the replica answers `unavailable` above the floor. A checksum mismatch still truncates.
The error names the end of the gap, so an index builder compares with a snapshot after 10 s.

**Cost.** After a lasting read error on every copy, a watch gets `unavailable` until the retention has passed, and an index waits 10 s longer.

**Test.** `TestUnreadableJournalIsUnavailableAndNotTruncated` failed before, with one and three nodes, with and without a restart.
