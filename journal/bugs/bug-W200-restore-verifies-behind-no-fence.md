# W200: a cluster that was being restored answered as healthy and empty

**Found by** a model-made tester. While `quire restore` verified its backup, the destination was healthy, listed nothing, answered `not_found` and accepted writes. A sync client would delete everything.

**Cause.** The [fence](bug-W21-partial-restore.md) began with the first write, so that a damaged backup would leave no trace.

**Fix.** The fence precedes the replay and the verification, for a whole restore and for a prefix. With `--overwrite`, that also keeps a prefix from acknowledging writes that the restore then undoes.

| Question | Options | Choice |
|---|---|---|
| The fence of all keys now begins before the version jump, and the restored history lies within that jump | Jump first; move the fence's start at the jump | Move it. A jump drops the outcomes for good, so a damaged backup must not cause one. A leader of 0.6.0 would not move it, so the early fence waits for cluster version 7 |
| A write between the check for emptiness and the fence | Find it after the verification; check again at once | Check again at one snapshot, and end the fence, since that cluster is in use |
| The verification of a whole restore fails | End the fence; keep it | Keep it. The cluster has nothing to serve, and its emptiness is the wrong answer. Any other backup or version can follow |
| That of a prefix fails | The same | End it, since a mistyped `--prefix` must not stop a tenant. The transaction that starts the record decides, so a resumed restore stays fenced |

**Cost.** A prefix that is overwritten is also unavailable during the verification.

**Remains.** A new cluster is empty and healthy until the command has opened the backup and selected its state.

**Tests.** Those of `earlyfence_test.go` in the package `backup`.
