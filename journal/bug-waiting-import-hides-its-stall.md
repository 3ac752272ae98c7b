# An import that waited for space flooded the log, and its stall was rarely reported

**Found by** a model-made test of the fixes for full disks. While commits arrived, the replica logged 79 equal warnings in 30 s, and a fifth of the statuses showed its disk as stalled.

**Cause.** Each call of `waitForSpace` cleared one shared flag, also the applier's calls, which did not wait.

**Fix.** Only a call that has waited long enough to set the flag clears it.

**Cost.** None.

**Test.** `TestCallerWithSpaceHidesNoWaitingImport` fails without the fix.
