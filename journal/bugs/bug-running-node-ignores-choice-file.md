# A running node committed beside a new `follow-history` file

**Found by** a model-made test that followed the manual. Nodes that were restarted for a backup got their choice files, acknowledged 10 puts, and discarded them at their rewind.

**Cause.** A node polled for the file only after its running process had met the other history.

**Fix.** It always polls. That still acknowledged the commits of the half second before the next poll (KL13), and those of a sole voter, which needs no peer.
So a node that has named or found such a file stores that fact, and as the leader looks for one before it certifies each batch.
A leader that has named none, and gets the name from another node's log, still depends on the poll.

**Rejected.** Looking before every batch in every cluster, which puts the disk on the commit path. A file system watch only shortens the window.

**Cost.** Each node lists its data directory twice a second. A leader that has met another history also lists it for each batch, until its next rewind.

**Test.** `TestRunningNodesAcknowledgeNoCommitAfterTheCreationOfAChoiceFile` no longer sleeps after the creation, and fails without that check. No script has it.
