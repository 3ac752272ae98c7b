# An interrupted restore could not finish, or misreported its effect

A model-made test of the fixes to backup and outcomes found these. The numbers are those of its reproduction scripts `outcomes-N`, which all pass.

| N | Symptom | Cause | Fix |
|---|---|---|---|
| 2 | No resume after `backup --replace` at the same version | The marker hashed the manifest, which a token change alters | The marker hashes the cluster id and the version. An update keeps an intact manifest that a restore holds |
| 4 | No resume after `outcome --accept-lost` | Any token could end the import, also during a restore | Only root and the restoring token can. The command refuses while a marker exists |
| 4 | No resume after an upgrade from 0.3.0 | The map had no import state | Root may import while a marker exists. A token may not, since it could put a marker itself |
| 6 | A resumed restore undid another client's delete | It missed the receipts of a split pack, and an overwritten key removed its whole pack's receipt | A split is recorded, and a receipt lists the keys that it exempts |
| 7 | Exit 4 on a full disk, with chosen ids suspended | The marker's put counted as a refusal | Every error after `BeginRestore` is `ErrUnfinished` |
| 9 | The token that restored a 0.2.0 backup could import outcomes for good | Nothing ended that import | A history without outcomes accepts no pages |

Tests: `TestRestoreResumesAfterAnUpdateAtTheSameVersion`, `TestAnotherTokenCannotEndAnImport`, `TestBackupVerifyAndRestore`,
`TestRootFinishesARestoreWithoutImportState`, `TestOverwrittenKeyDoesNotHideDeletesInItsPack`,
`TestRestoreSplitsAPackThatExceedsTheMemoryOfARequest`, `TestRestoreOnFullDisksIsUnfinished` and `TestRestoreWithoutOutcomesAllowsNoImport`.

Cost: one commit for each split. Chosen ids are not suspended during a restore that 0.3.0 began, as in that release.
