# `import --skip-invalid` stopped at a deleted file

**Found by** a model-made test of the operator's tools. A small file was deleted while large ones were uploaded, and the import exited with 1.

**Cause.** Only the files that the second walk missed were skipped. A file can wait in its batch long after that walk.

**Fix.** With the flag, a file that is missing or not permitted when it is opened gets a warning at the end, and counts as skipped. Other errors still end the import. This has no cost.

**Test.** `TestImportSkipsAFileThatDisappearsBeforeItsTransfer`.
