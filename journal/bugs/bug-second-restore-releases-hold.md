# A refused run of `restore` let `backup --keep` remove the version of another run

**Found by** a model-made test of the operator's tools. The same restore was started twice, and the second run was refused. After the first was interrupted, `backup --replace --keep 1` removed its
version, so it could never finish.

**Cause.** Both runs used one hold file, which a run removes if it fails before it puts the marker.

**Fix.** Such a run has a file of its own, and a finished restore removes the files of all its runs. Checking for the marker before the removal was rejected, since the other run may put it later.

**Cost.** Each killed run leaves a file until the restore finishes.

**Test.** `TestFailedRunKeepsTheHoldOfAConcurrentRestore` fails without the fix. The reproduction script `second-restore-releases-hold` passes.
