# H77: purges and retentions of other tenants starved deletes of versions

**Found by** a model-made tester, who saw one delete take 30 s beside changes of retentions.

**Cause.** Every erasure, promotion and revert depended on one key, which every purge and `retention set` writes. A job that purges many users in turn aborts each attempt that is slower than one purge.

**Fix.** They depend on the keys of the rules that overlap them: one key for each shorter prefix, and one range. An erasure does not depend on purges. Release 0.5.0 writes those keys too, so this needs no
upgrade. The shared key is still written, for its nodes.

**Cost.** Up to 96 more read keys for an erasure, and 192 for a promotion or a revert; not measured. A batch depends on all rules under its keys' common prefix.

**Tests.** `TestVersionWritesConflictOnlyWithTheirOwnRetentionsAndPurges`. `TestVersionWritesConflictWithErasuresAndNewRetentions` had used another prefix's retention to stand for one that a replica has not applied. It now sets and removes one of its own prefix.
`TestConflictsWithErasuresAndPurgesNameNoHiddenKey` likewise purges under the reverted prefix.
