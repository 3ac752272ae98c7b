# A recursive delete under a retention exhausted every replica's memory (C10)

Found by a model-made tester. Deleting 12,000 inline objects of 30 KB took each node to four times its memory limit, and again at each start.

**Cause.** A history row holds the whole replaced descriptor, while all limits count the commit, in which a delete is a key. The page store collected the rows of a whole `Apply` before it
passed them to the row store, and each row kept an outgrown buffer reachable.

**Fix.** A worker passes its rows on after the edit of a page, once they reach 256 KiB. The row store has a budget, and makes the writer wait for its flush. A replay takes the same path, so a
log that already has such a commit starts. Refusing the commit at the gateway would not have helped that log.

**Limit.** On a disk without room for a flush, the rows still stay in memory.

`TestRowsOfALargeDeleteAreNotBufferedTogether` fails without it. The reproduction script `retained-delete-exhausts-memory` passes.
