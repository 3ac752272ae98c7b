# Any token without a prefix could import outcomes into a live store

Found by a model-made test of the clients. A default token imported a page that marked one of root's idempotency keys as committed.
Root's transaction then succeeded without a write. `ImportOutcomes` checked only the token's rights.

`BeginHistory` now records its caller in the cluster map. The leader is asked for that record before each page, which only that
principal and root may send, until a request sets `is_last`. `restore` ends the import before it deletes its marker, and notes in
the marker that it has sent every page, so that it can resume between the two steps. Requiring root was rejected: the manual lets a token restore.

`ExportOutcomes` still gives a token that reads every key the hashes of all ids, because a backup needs them. It has no id in plain text.

Test: `TestOutcomesAreImportedOnlyByARestoreInProgress`. The reproduction script `import-outcomes-forges-other-principal` passes.

Cost: one call to the leader for each page. This fix had [bugs of its own](bug-restore-cannot-finish.md).
