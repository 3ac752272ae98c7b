# W127: a search that ended with a restore returned a part of it

**Found by** a model-made tester. Through a briefly paused node, a search with `min_version` counted 1,001 of the 3,000 objects of a restore. Release 0.5.0 does the same.

**Cause.** `searchAfterRestores` left an active fence to the second check of `fenceHandler`. That check did not know the version of the answer, so it passed once the restore had ended.
`ListVersions` and the errors `not_found` and `already_exists` state no version either. In the simulator, `ListVersions` returned no version of a restored key.

**Fix.** A search is checked at the version of its answer, and repeated or refused. The other results are refused with `unavailable` if the node learned the end of an overlapping fence during the call.
`Watch` and `ListWrites` are unchanged: they return true writes, and say nothing about absent keys.

**Cost.** A node that missed a whole restore can refuse one such request after its end. The clients retry it.

**Tests.** `TestSearchThatEndsWithARestoreReturnsNoPartOfIt` failed before for `ListVersions`; its search does not reach the race. `TestSearchWhoseAnswerPrecedesTheEndOfARestoreIsRepeated` failed in 20 of 20 runs without the check of a search.
The tester's script had no wrong answer in 105 restores (one run).
