# A removal right after a drain drops the change journal

**Found by** a model-made test of the operator's tools. **Open.**

A cluster of one node moves to a new node by `drain --wait` and `remove`. A watch from a position that is 25 s old then gets `journal_truncated`, with a retention of 600 s. No object is lost.
The reproduction script `drain-drops-change-journal` still fails.

**Cause.** A new replica copies the journal in the background, after the objects. The old node counts as drained as soon as the map assigns it nothing.

**The fix to try.** Replicas report unfinished journal copies in their heartbeats, and a node stays `draining` until none is left.

**Test.** `TestKnownIssueRemovalAfterADrainDropsTheChangeJournal`. It passes with 2 minutes between the drain and the removal.
