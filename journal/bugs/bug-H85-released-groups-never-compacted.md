# After growth, old nodes kept the space of moved bodies (H85)

A lead of a model-made review, reproduced in a test. When up to a third of a pack's chunks had moved to new nodes, the old node did not free their space while deletes continued.

**Cause.** A pack that is over 66% live is compacted only after two read windows without new garbage. Each sweep restarted that timer.

**Fix.** The release of a group starts a timer of its own, which deletes do not restart. The cost is one compaction at 90% after the last release, as on a node without deletes.

`TestSpaceOfAReleasedGroupReturnsUnderSteadyDeletes` fails without it.
