# W54: `mv --batched` of a mistyped source exited with 0

**Found by** a model-made tester, from a lead. If the destination had any key, the command printed "Moved 0 objects" and succeeded, so a following `rm -r` deleted unmoved files.

**Cause.** The remaining source keys are the only state of a batched move. Repeating it after a failure must succeed also if the last batch had committed, so an empty source
beside a used destination counted as finished.

**Fix.** After a move of 0 objects, the command looks for a change under the source in the change journal. Without one it exits with `not_found`, and says that an interrupted move has finished.
The first request of a watch with progress events no longer waits, or each step of the search for the journal's start took 2 s.

**Rejected.** Always `not_found`: a loop that repeats until success would never end. A hidden receipt for the pair: it needs an expiry, and a purge must remove it, since it names the folder.
The same check in `MovePrefixInBatches`: released programs repeat it across outages that outlast the journal, and its `ObjectCount` already tells them that nothing moved.

**Cost.** A repetition over 10 minutes after the last batch gets `not_found`. A mistyped source reads the journal of its prefix once.

**Tests.** `TestBatchedMoveOfAnAbsentSourceFails`, and `TestBatchedMoveAndRemove` for the repetition.
