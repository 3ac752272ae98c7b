# A pause during a restore turned committed ids into aborted ones

**Found by** a model-made test of the operator's tools, which paused `restore` and its node for 35 s during the import of outcomes. Hundreds of ids
whose writes were in the store became `aborted` for good, and the restore could never finish.

**Cause.** An imported commit is an empty record at the snapshot that its page began with. Once that had left the conflict window, the certifier aborted
it like any other, and stored the abort as the id's decision.

**Fix.** Such a record gets no decision, and the caller sends the page again. Letting it commit was rejected, since nothing would then bound how late an import can act.

**Test.** `TestDelayedImportStoresNoAbort`.
