# A recursive move livelocks with a writer in a subfolder

**Found by** a model-made test of the connectors, with the reproduction script `recursive-move-livelocks-with-subfolder-writer`. **Open.**

`mv -r` of 40,000 objects, beside one put every 20 ms into a subfolder, still ran after 45 s and had written 450 MiB.

**Cause.** After a conflict the move takes a turn on the source folder. A writer registers only at its key's own folder, so it does not wait for that turn, and every attempt conflicts.
`Transact` retries until its context ends, and `--timeout` bounds only each call.

**The fix to try.** Make a recursive operation's turn hold back the writers of the whole subtree, and end the retries after a timeout without a commit.

**Test.** `TestKnownIssueRecursiveMoveLivelocksWithASubfolderWriter` lengthens the attempts with a slow link. It passes if the writer's key is directly in the source folder.
