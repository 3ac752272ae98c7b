# A running node committed beside a new `follow-history` file

**Found by** a model-made test that followed the manual. Nodes that were restarted for a backup got their choice files, acknowledged 10 puts, and discarded them at their rewind.

**Cause.** A node polled for the file only after its running process had met the other history.

**Fix.** It always polls. A commit in the half second before the next poll can still be acknowledged and discarded, like those that precede the file.

**Cost.** Each node lists its data directory twice a second.

**Test.** `TestRunningNodesAcknowledgeNoCommitAfterTheCreationOfAChoiceFile`.
