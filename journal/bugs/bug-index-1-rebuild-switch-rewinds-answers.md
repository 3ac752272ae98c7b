# Text answers went back to an old version

A model-made test of the indexes overwrote PDF files faster than they were extracted, and ran `quire index rebuild`. At the switch, the tenant's
answers went back to the start of the overwrites for 15 s. After an earlier restart they were refused instead. The stated versions were true.
The same tester once saw an importing tenant's version decrease without a rebuild.

## Cause

A tenant with queued documents is answered by a superseded generation that its queue holds. The hold ended too early in these cases:

| Case | Fix |
|---|---|
| The old lineage released its holds at the switch, before the replacement had published for the tenant | The replacement holds them until each of its queues has published the version of the switch |
| Stopping the old lineage aborted a batch, which counted as finished, and moved the hold to a generation that lacked a document | An aborted batch changes no hold |
| During a long import, a sweep removed an overwritten document of the awaited checkpoint, which replaced the hold anyway | The hold moves only if that generation answers for the tenant |
| A queue that ran empty, and got a job before its worker ended, kept its older hold (from the code) | It moves to the newest generation |

The first fix alone passed the reproduction script `index-1-rebuild-switch-rewinds-answers`, but not the Go test, which showed the second case.
Delaying the switch was rejected: waiting for complete text is what kept rebuilds from finishing before.

## Tests and cost

`TestAnswerVersionDoesNotDecreaseAtRebuildSwitch` and `TestAnswerVersionDoesNotDecreaseAfterASweepDuringAnImport` fail without the fix.
The script passes, also with `--restart`.

The old segments stay open, and on disk, until the slowest queue publishes. Held generations count toward the catalog's memory bound, which may evict them.
The manual does not promise that versions never decrease, and a scope narrower than a tenant can still fall back to the tenant's version. `min_version` excludes that.
