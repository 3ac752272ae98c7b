# A purge and a restart truncated the change journal (L31)

Found by a model-made tester. After a purge of one prefix and a clean restart, a watch of another got `journal_truncated` for commits that were 45 s old.

**Cause.** The block with `Through` 0 of [L30](bug-L30-wrong-replica-deletes-bodies.md) looked like a gap, at which a start discards the index of all earlier blocks.

**Fix.** That of L30. The search for the first segment to replay also took a block with `After` 0 for the journal's beginning, and now continues past it. The first version of the
repair replayed that block's repeated commits twice; the store skips them, but they are now removed when the block is decoded. It costs nothing.

`TestJournalWithInvalidBlocksOfRelease050OpensWhole` writes both forms, within a segment and across two, and compares replay and reads with a model at four checkpoints.
The reproduction script `purge-then-restart-truncates-journal` passes, also when 0.5.0 writes the block and the fixed build restarts.
