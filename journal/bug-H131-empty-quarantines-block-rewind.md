# After transient read errors, a node that had to rewind never started again (H131)

Found by a model-made tester, as a regression of [L91's fix](bug-H62-resumption-abandons-quarantine.md). Storage nodes missed a `cluster recover`, and started once while their shard stores were unreadable. Each later start restored the store, and exited.

**Cause.** The empty replacements stay in quarantine until the replica runs, and a rewind refused to start beside any quarantined store.

**Fix.** It refuses only for one that does not open, or has a version or an assigned range that the store in use lacks. The others move to the preserved directory with the original files.

**What remains.** An empty replacement that stays unreadable cannot be distinguished from a store with data, and still stops the start.

**Test.** `TestReplicaIsRewoundOnceItsQuarantinedStoreIsReadable` fails without the fix, and also requires the refusal while the original is unreadable. The tester's script passed in its one run.
