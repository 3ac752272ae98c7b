# A rejoining voter lost acknowledged entries that it had not applied

Found by a model-made test on real processes. A leader acknowledged a put, or a token's revocation, and was killed before it stored its commit index.
`cluster recover` dropped that entry. The node then rejoined without a `dropped-history-*` directory, and the new leader overwrote the only copy.
If the recovered voters had no leader at that time, the revoked token also stayed valid.

**Cause.** The [preservation](bug-L22-recovery-beside-later-voters.md) ran only in a rewind, which only applied state triggers. [Revocations](bug-SEC8-recovery-revives-token.md) went only to a confirmed leader.

| Option | Result |
|---|---|
| Count unapplied proposals as seen | Rejected on paper. An entry that never committed would block `cluster recover`, and the rewind would delete a usable log |
| Such a voter adopts only a confirmed offer | Rejected on paper. If a recovered voter has died meanwhile, no leader can confirm one without this voter |
| Copy only the log | Rejected. The bundles and chunks would be reclaimed, and no command reads a log alone |
| Restart in place, copy the directory, then adopt; store the revocations with the adoption | Chosen. Both are in `adoptRecoveries`, for every kind of offer, and the conditions of an adoption are unchanged |

The revocations are the differences between consecutive maps of the log. Comparing the last proposed map with the other history's, as before, could revoke
a token that another proposal had created in the same epoch.

The test for an [idle second history](bug-L24-image-from-before-growth.md) had the same fault, so a node with an acknowledged put rejoined instead of stopping. It now reads the log too.
That node's preserved identity also kept the request to rejoin, so a start on the preserved directory moved it aside again.

**Cost.** One restart and one copy of the voter's and the shard's files. A voter cannot tell whether its entries were acknowledged, so the directory may hold no further commit.

**Tests.** `TestVoterPreservesAnAcknowledgedCommitThatIsOnlyInItsLog` reads the object from the copy. `TestTokenRevocationSurvivesARecoveryThatDropsIt` has a case
without a leader, with a restart after the adoption. See also `TestForkWithUnappliedChangesIsNotIdle`. The three scripts of the report pass.

## A voter that has applied a dropped entry

Such a voter must rewind, even for a tick, whose watermarks may have reclaimed data. It rewinds only on a leader's word, since a recovery that has not taken effect must instead be revoked in its favor.
If a recovered voter restarts before this one is dormant, each waited for the other until `cluster resume`. H21 has fixed that (`TestVoterWithADroppedTickEntryRejoinsWithoutAnOperator`).

A rewind without a leader would not help: it deletes the log, and three voters also wait beside an empty disk. Counting the fenced voter as an answer with an empty log may be safe once the map has the
recovery's version gap. It was not built, because the voter model has no forced recoveries with which to check it.
