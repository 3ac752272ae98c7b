# Three gaps in the voter recovery rule

A model-made review found these by reading.

## A promoted voter that did not know it

A learner acknowledged entries behind its uncommitted promotion, and the leader counted them once the promotion committed. A recovery takes only the logs of known voters
for its floor, so a rollback of the leader could lose them. `TestNewVoterCountsOnlyOnceItKnowsOfItsPromotion` showed such a commit.

Proposals now wait while a promotion is uncommitted, so the new voter stores that commit with each later entry. The membership model had assumed that. It delays
commits by one round for each promotion.

## The fence term was not synced

The fence existed only for the answer of a lost disk, and was removed with it (bug-L20-empty-disk-and-old-image.md).

## A machine snapshot with restored clocks

No local clock shows such a revert. Raft messages now carry the sender's uptime, and each voter samples the others' once a second. A voter that finds that a peer
has gained 5 s on it recovers before it handles the message. A delayed message only lowers the gain. Comparing wall clocks was rejected, because it would require synchronized ones.

`TestRevertWithRestoredClocksFormsNoMajority` advances the peer's uptime; no hypervisor was used. The cost is one query a second between each two voters.

A revert by a few seconds stays undetected. To the reverted voter and to a peer that missed the commit it equals a pause, and a recovery after each
short pause would stop a loaded cluster whenever one voter is down.
