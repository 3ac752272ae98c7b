# H106: a restored cluster refused the restored version

**Found by** a model-made tester's record check. After `restore --at V` from a log, reads at V got `snapshot_too_old` under a retention, if that commit had changed nothing. 0.5.0 does that too.

**Cause.** The imported versions ended with the last logged commit, and the log has none without a change.

**Fix.** They end with the restored version, if that is of the same history.

**Remains.** A version without a change that follows a recovery, before any logged commit, is still refused.

**Test.** `TestRestoredVersionWithoutAChangeIsReadable`. The tester's script passes.
