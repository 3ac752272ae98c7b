# Dropped commits were not readable

Found by a model-made tester, in two forms. Storage nodes that had stored a commit's body but not its decision kept no copy, and the recovered history collected it.
And the dropped history needs a quorum of its voters, but the recovered ones kept nothing, so the manual's steps needed an image that nobody was told to save.

**Cause.** Only a node that had seen a dropped commit made `dropped-history-*`. No node can tell whether it has the bytes of one.

**Fix.** Every node copies its directory before it adopts a recovery of `cluster recover`. That was [once rejected](bug-L22-recovery-beside-later-voters.md) because only a stopped node could be copied,
and a restart erases evidence. `disk.Guard.PauseWrites` now holds back all writes of the running, isolated node, so the copy equals what a kill would leave.
Sealed packs are hard links. The two newest are copied, since the node still writes to them.

| Option | Verdict |
|---|---|
| Let a preserved voter lead alone | Rejected on paper. It cures only the second form, and adds a way to a second history |
| Restart each node for the copy | Rejected on paper. The node that runs the command would end it |
| Copy at each resumption too | Rejected. Every return beside an empty disk would leave a directory on every node. So after `resume` beside an old image, only nodes that saw a dropped commit keep it |

**Cost.** After each `cluster recover`, every node has a directory for the operator to delete, which keeps the space of its packs in use. A node without room for a second copy of its metadata
adopts no recovery, and the command names it. Writes pause for the time of the copy. If that exceeds the command's timeout, repeat the command, which reuses the copy. Large stores were not timed.

**Tests.** `TestStorageNodesPreserveTheBodyOfACommitThatTheyHaveNotSeen` replaces the expected failure, and `TestVoterPreservesAnAcknowledgedCommitThatIsOnlyInItsLog` no longer uses saved images. Both fail without the fix.
The reproduction scripts `dropped-commit-has-no-preserved-body` and `dropped-history-needs-unsaved-image` passed in both runs each.
