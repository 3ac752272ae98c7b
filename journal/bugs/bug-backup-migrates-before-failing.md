# A backup of a 0.2.0 cluster renamed the old backup's files, and then failed

**Found by** a model-made test of the operator's tools. `backup --replace` against a cluster of 0.2.0 or 0.1.0 migrated the directory's layout, and
failed at `ExportOutcomes`, which those releases lack. No program could then restore the earlier, complete backup into the release that still ran.

**Fix.** `Create` first asks for that method, and refuses the cluster before it touches the directory. That costs one call.

**Test.** `TestBackupOfAClusterWithoutOutcomeExportChangesNoFile`.
