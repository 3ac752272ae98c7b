# W95: a get through a node of 0.5.0 stated an id that no version has

**Found by** a model-made tester. A get read an undeleted version while that was deleted, and stated the version of the promotion's commit as its id.

**Cause.** `findVersionID` took the promotion from the history, and a node of 0.5.0 returns an erased write without its metadata.

**Fix.** It takes the promotion from the object that it has read. The history supplies only the predecessor, which tells a promotion from a native copy of one. No cost.

**Tests.** `TestGetBesideTheErasureOfAPromotionStatesThePromotedID` fails if the promotion comes from the history. `TestErasedPromotionGetsTheIDOfTheObjectThatWasRead` covers the native copy. With nodes of 0.5.0, the reproduction script `get-states-unknown-version-id` saw 94 wrong ids in 1,822 gets before the fix, and none in 2,216 after.
