# The forced removal of a node with unreadable data recorded no loss

**Found by** a model-made test with one replaced holder and a flipped bit on the other. After `cluster remove --force` and a rebuild, text searches of that key's scope stayed refused.

**Cause.** The refusal without `--force` tested for unreadable data separately, and the list of affected groups did not.

**Fix.** That list includes the groups of such a node.

**Cost.** The removal drops the indexes, and may expire uploads in progress.

**Test.** `TestForcedRemovalOfAPossibleOnlyCopyAcceptsItsLoss`.
