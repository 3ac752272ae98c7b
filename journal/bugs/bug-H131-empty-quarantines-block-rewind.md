# After transient read errors, a node that had to rewind never started again (H131)

Found by a model-made tester, as a regression of [L91's fix](bug-H62-resumption-abandons-quarantine.md). Storage nodes missed a `cluster recover`, and started once while their shard stores were unreadable. Each later start restored the store, and exited.

**Cause.** The empty replacements stay in quarantine until the replica runs, and a rewind refused to start beside any quarantined store.

**Fix.** It refuses only for one that does not open, or has a version or an assigned range that the store in use lacks. The others move to the preserved directory with the original files.

**Second fix.** An empty replacement that stayed unreadable still stopped the start, since it cannot be distinguished from a store with data. That does not matter if the store in use has every assigned range
at the version of the rewind, and no difference is recorded: no other store can add to that copy. The rewind then proceeds, and preserves the unreadable store.
`TestCompleteReplicaIsRewoundBesideAnUnreadableQuarantinedStore` fails without it. It was not run on real processes.

**Test.** `TestReplicaIsRewoundOnceItsQuarantinedStoreIsReadable` fails without the fix, and also requires the refusal while the original is unreadable. The tester's script passed in its one run.
