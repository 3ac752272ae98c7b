# One failed write erased the change journal

Found by a model-made test of storage. After EIO in a journal write and a restart, a watch could not resume from entries that
were 10 s old.

The stopping replica wrote a checkpoint. It passed the journal's sync and the checkpoint's completion to one `errors.Join`, so the
checkpoint became durable although the sync had failed. The next start found a journal that ended below the checkpoint, and
erased it. A failed sync now cancels the checkpoint, and the next start takes the last commits from the feed. Keeping a journal with
a gap was rejected, since a watch could not cross it.

`TestFailedJournalWriteKeepsTheSyncedEntries` fails on 0.3.0. The reproduction script `journal-write-error-erases-journal` watches after version 10, which a new cluster no longer has, so it fails
as written. A copy that takes the version from the ninth put passes.
The cost is a longer replay after such an error.

## A write that waited for space blocked the trim

A model-made review suspected that a checkpoint holds a lock that reclamation needs while it waits for space. That was true for
the journal: its writes, also those of a checkpoint, shared a lock with the trim. Trims now have their own.
`TestJournalIsTrimmedWhileAWriteWaits` fails without that. The page store's I/O lock is held likewise, but its reclamation frees
no file before the next checkpoint, so it is unchanged.

The reproduction script watches after the literal version 10, which a new cluster now refuses as that of another history. A copy that takes the version from a reply passes.
