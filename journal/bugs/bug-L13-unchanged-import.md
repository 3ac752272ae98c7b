# A late import replaced a file that the next import had found unchanged

Found by a model-made test of the operator's tools. An import was killed with its commit delayed, and the file was reverted. The next import
wrote nothing, so the delayed commit had no conflict.

Each import now first deletes a hidden key of its prefix that never exists, and its batches depend on that key. Rewriting unchanged files was rejected, since watches would show them.
The last case of `TestLateCommitOfAnInterruptedCommandUndoesNoNewerWrite` shows it, and the reproduction script `late-import-overwrites-unchanged-file` passes.

Cost: every import takes one more version. It does not cover two imports with different prefixes, a prefix of about 1,000 bytes, or a token that cannot write that hidden key.
