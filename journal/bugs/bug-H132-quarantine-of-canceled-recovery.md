# A store that was quarantined during a canceled recovery was never restored (H132)

Found by a model-made tester of [H62's fix](bug-H62-resumption-abandons-quarantine.md). A crash interrupted `cluster recover`, and the shard stores did not open at the next start.
The missing voter returned, which canceled the recovery. The stores were readable again, but stayed in quarantine.

**Cause.** Their names had the id of that recovery. The node had removed it from its set, so it knew no version that both histories share.

**Fix.** A history with any discarded recoveries added counts as that history, since they have dropped nothing.

**What remains.** A store also stays in quarantine if the node's set was replaced by another that does not contain its recoveries as a prefix. Nothing deletes it while the shard is unavailable.
`TestKnownIssueStoreStaysQuarantinedAfterItsRecoveryIsReplaced` shows it: the voters return on disks from before an interrupted command, while all replicas are unreadable.
The identity would have to keep each replaced set with the version that it shares. That was not attempted.

**Test.** `TestQuarantinedStoreIsRestoredAfterACanceledRecovery` fails without the fix. The tester's script passed in its one run.
