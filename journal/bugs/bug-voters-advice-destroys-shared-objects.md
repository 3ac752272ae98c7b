# The advice for two histories destroyed objects that both had

Found by a model-made test of [histories that stay apart](bug-members-2-wrong-history-prevails.md). The status, the log and the manual said to empty a majority of the voters of one history.
On five nodes, that left 2 of 6 blob groups of the chosen history without a write quorum of their holders.

## Cause

Voters store data too, and emptying them was the only way to state the choice.

## Fix

A node that refuses a history logs the path of a choice file, `follow-history-DIGEST`. Once that file exists, the node rewinds into that history with its data, and removes the file.
The digest names one set of recoveries, so the file permits no other history. As before, the chosen history must have a confirmed leader and a recovery that the node lacks, which bounds the shared versions.
Otherwise the log says to empty the node only once the chosen history reports no unavailable data. The error of a node that followed an undetected old image lacked that condition too, and now has it.

A model-made test of this fix started the nodes with choice files before the chosen history. They elected a leader, acknowledged ten puts, and then discarded them.
A node with such a file now refuses all peers until its rewind (`TestNodesWithAChoiceFileAcknowledgeNoCommitBeforeTheirRewind`). A running node notices the file within 0.5 s.

## Evidence and limits

`TestLoggedStepJoinsTwoHistoriesWithTheirSharedObjects` takes the path from the log.

The backup is still needed. A history that ran for over a read window has [reclaimed versions and bodies](bug-L18-recovery-fences-holders.md) that the chosen one may need, whatever the operator does afterwards.
