# A voter that another history had removed was told to empty its directory

**Found by** a model-made test in which two histories removed each other's voters. The discarded side started first, and the kept nodes stopped with that advice. Following it lost 20 of 40 objects.

**Cause.** The error assumed that the node's own history had ended.

**Fix.** It now names both choices, and how to keep or back up the commits. Letting the node run was rejected, since both sides would then commit. So the stop remains, and only the advice has changed.

**Test.** The fixture of `TestRemovedNodesDoNotImposeTheirRecovery` checks the error. There is no cost.
