# A forced recovery left two leaders

Found by a model-made test of the operator's tools. `cluster recover` continued from an image that preceded a change of the voters. The later voters were a quorum by themselves. Both sides kept
their leaders after all links worked again, and each returned 404 for the other's puts.

## Cause

Only a node without a leader exchanged its set of recoveries.

## Fix

A node now exchanges it with any peer that shows another set, which the leaders' probes of down members bring about. It rewinds if that peer has a confirmed leader and the later recovery.
A restarted voter waits up to 3.5 s for that exchange. Stopping the recovered side instead was rejected: it may have run for weeks when the abandoned nodes are started.

`TestForcedRecoveryFencesAQuorumOfLaterVoters` shows it. The reproduction script `recovery-leaves-two-leaders` passes in its three forms.

The recovery is also refused while a voter has a silent seed that its map does not know (`TestRecoveryIsRefusedWhileAnUnknownSeedIsSilent`). A seed that answers with a newer map
already caused a refusal. The cost is a restart without an unused address in `--join` before a recovery.

## Open

[A later fix](bug-L22-recovery-beside-later-voters.md) makes the operator name each silent node as stopped, and replaced the test below.

Later voters that run behind a partition commit until the first contact, and then [stop with those commits](bug-voters-later-commits-discarded-at-contact.md) (`TestKnownIssueLaterVotersCommitUntilTheyLearnOfARecovery`). No message reaches them, and they may have joined
after the image, so the recovering side cannot always know of them. Refusing a recovery beside a silent majority was not built: it would also refuse one after the destruction of that majority.
Without such a seed, the reachable disks and all messages are the same whether the silent nodes are destroyed or commit behind a partition, so no rule can tell the two apart.
Later voters that restart beside recovered nodes without a leader serve too. Letting them yield to a node without a leader was rejected on paper, since one forgotten disk could then rewind a cluster.
