# Two drains left the change journal on one node (L35)

Found by a model-made tester. Two of three storage nodes were drained and removed. The status tolerated a failure, but the loss of the third node truncated a watch that was 32 s old.

**Cause.** A former holder released a range once one assigned replica had its journal, which an unchanged replica has at once. The status ignored the gaps that replicas report.

**Fix.** A release needs the answers of f+1 nodes of the shard, each durable and without a gap that the holder could fill. So no release rests on one node's word either.
`tolerated_failures` counts the hosts with the whole journal of each key that some replica is still copying, former holders included, and a shortfall is a problem. Gaps that no member can fill do not count.

**Cost.** A drain lasts until a write quorum has the journal, and waits while fewer than f+1 nodes of a shard answer.

`TestFormerHolderKeepsItsJournalUntilAWriteQuorumHasIt` and `TestStatusCountsTheCopiesOfTheJournal` fail without it. The reproduction script `drains-leave-one-journal-copy` passes.
