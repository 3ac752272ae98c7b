# L85: a move dropped a shard's whole change journal if that was over half of its limit

**Found by** a model-made tester, as another trigger of L35. After the three nodes were replaced in turn, a watch that was 8 commits behind got `journal_truncated`, under a healthy status.

**Cause.** The copies of earlier commits, the backfills, had half of the journal's limit, also on a node whose own journal was empty. Above that, a whole backfill was removed, newest commits included.
Its end became the floor of every range of the node, so the node reported no gap.

**Fix.** The journal and the backfills share one budget, the same one and a half limits that they could take before. Above it, all backfills are trimmed to a common version, one segment at a time.
Their segments are a 256th of the limit, so that each of many small backfills can lose only its oldest commits.

**Wrong guess.** The first test used repeated bytes, which the journal compresses, so it reached no limit.

**Test.** `TestMoveKeepsAJournalThatIsNearItsLimit`. The tester's script passes.
