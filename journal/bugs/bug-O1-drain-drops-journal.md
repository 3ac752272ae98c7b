# A removal right after a drain dropped the change journal

Found by a model-made test of the operator's tools. A cluster of one node moved to a new node by `drain --wait` and `remove`. A watch from a position that was 25 s old then got
`journal_truncated`, with a retention of 600 s.

**Cause.** A new replica copies the journal in the background, after the objects. The old node counted as drained as soon as the map assigned it nothing.

**Fix.** A running node is drained only once it has released its ranges, which it does when a successor has their journal. Replicas also report the ranges whose journal they are still
copying, so that a removal without a drain is refused too. The cost is that a drain lasts as long as that copy.

`TestRemovalKeepsTheChangeJournal` and the reproduction script `drain-drops-change-journal` pass.
