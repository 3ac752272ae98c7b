# L69: a prune removed the snapshot of a restore that began while it ran

**Found by** a model-made tester, as another trigger of L51. The prune read the holds, and then deleted a log for minutes. A restore began meanwhile and overwrote a part of its prefix. The prune then removed its snapshot.

**Cause.** Neither side looked again after it had announced itself.

**Fix.** A prune first renames each manifest to `expired.V`, then lists the holds, and puts a held manifest back. A restore writes its hold, and then requires its manifest, and no `expired.V` within its log.
One of them therefore sees the other. The next prune completes or undoes an interrupted one from those names, and so does a repeated `--remove`, which at first refused the version as absent.

**Rejected.** Deleting the manifest first: after a crash, nothing would prove that its log may go. A separate marker file: it needs space, and a prune must work on a full disk.

**Tests.** `TestRestoreThatOverlapsAPruneHasItsFilesOrWritesNothing`, `TestPruneCompletesOrUndoesAnInterruptedWithdrawal`. The tester's script passes.
