# After a purge on full disks, no node started again (C9)

Found by a model-made tester. The disks were filled under a retention, the history was purged as the manual advises, and all nodes were restarted. Each stayed at "the node is starting".

**Cause.** The journal block with `Through` 0 of [L30](bug-L30-wrong-replica-deletes-bodies.md) made the journal appear to end at version 0. The replay then counted as not repeatable,
so the start needed a checkpoint, which did not fit.

**Fix.** That of L30: the block is written correctly, and a stored one is corrected when it is read. It costs nothing. The checkpoint had no room because of [H19](bug-H19-erasure-frees-no-space.md).

`TestRetireFilesKeepsTheJournalWhole` and `TestJournalWithInvalidBlocksOfRelease050OpensWhole` check the journal's end. The reproduction script `purge-then-restart-on-full-disks-never-starts`
passes, also when 0.5.0 runs the purge and the fixed build restarts.
