# A file whose open returned EIO kept its node from starting (H84)

Found by a model-made tester, from a lead. With EIO at the open of a pack, a log segment or a data file, the node exited at every start. With EIO at every read of the same file it was repaired.

**Cause.** Each owner of files treats EIO of a read as damage. Most returned the error of the open as it was.

**Fix.** All of them open files through `disk.Guard`. If the open of a listed file returns EIO, the guard now returns a file that repeats the open at each operation, and fails that operation instead.
So the existing handling of unreadable files applies, also its care for transient errors. Such a file is never reused: the page store deletes it, and a log tries its next spare.

**Rejected.** Classifying the error at each of the dozen opens, as first suggested. Each would have needed a second path for a file without a handle.

**Limits.** A node still stops if it cannot list a directory, or get the size of a log segment, create, rename or remove a file: its file system is then damaged. It also stops at an unreadable `LOCK`, now with the remedy,
since a replacement would not exclude a running process.

**Tests.** `TestUnopenableFiles` has 16 kinds of file. Of its first 13, all but the two of the chunk index fail without the fix. `TestOpenErrorIsDeferredOnlyForEIOOfAnExistingFile` has a transient error.

The tester's script passes for four of its five kinds, and **still reports the data file**. It injects EIO by path, so it also fails the creation of `00000001.data` in the store that replaces the quarantined one.
A copy that chooses a data file with a higher number passes. Of 20 further kinds, 14 passed in that script. One of the others is `LOCK`. The other five are replaced under their old names, where the fault follows them:
the store's manifest and row file, a tail marker, and the chunk index's `LOCK` and `closed-checkpoint`. The test has the manifest, the marker and the checkpoint with a fault that stays with the file.
