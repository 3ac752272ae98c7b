# A new identity inherited the copy of an interrupted rewind (L130)

A model found it by reading, and the simulator showed it with a planted copy. A crash before the first rename of a rewind leaves a complete replica in `shard.rewound`.
If the node later emptied its data directory to join as a new member, the next start moved that copy to `shard`. It can have commits of the abandoned history. No wrong answer was reproduced.

**Cause.** A start takes a missing `shard` beside `shard.rewound` for a crash between the two renames. The emptying did not remove the copy, and a start removed it only if it attempted another rewind.

**Fix.** Each start that finds `shard` removes the copy, which is derived from it. The emptying removes it too, and a node without an identity refuses to start beside it. Both use one list of directories.

**Cost.** An error other than absence in the `stat` of `shard` now ends the start before any file changes.

**Tests.** `TestNewIdentityDoesNotInheritTheCopyOfAnInterruptedRewind`, `TestStartRemovesTheCopyOfARewindThatWasInterruptedBeforeItsRenames` and `TestNodeWithoutAnIdentityRefusesTheCopyOfAnInterruptedRewind` each fail without the fix.
