# The old cluster key undoes the revocation by a new one

A model-made audit listed both parts from the manual and the journal. Both repeat in the simulator. The first is fixed, and the second stays open.

## A return to the old key

A restart of all nodes with a new key invalidates every token. A restart with the old key made them valid again, unless a token was created in between.

The cluster sees the same starts when an operator deploys a wrong key file and corrects it. [H29's first fix](bug-H29-H30-key-rotation.md) recorded whichever key the nodes ran with, and a tester lost every token that way.
So neither accepting nor revoking the tokens is right for both. The cluster can refuse both, as [after a recovery](bug-SEC8-recovery-revives-token.md).

**Fix.** Once a majority of the members runs with other keys, and no running member has a key of the tokens, the leader records the table's revision in the map. The older tokens then get `unavailable`
under their own key, until root runs `token confirm`. The status has a notice. One node with a wrong file suspends nothing.

**Cost.** One more command after a cluster has run with a wrong key file. The map has a new field, which is written only at cluster version 6.

**During a rotation.** A restart with the next key alone hides the previous key's tokens, and no creation revokes them. The suspension then ends at the oldest token of an accepted key, so the next key's tokens keep working
(`TestRestartWithTheNextKeySuspendsOnlyTheTokensOfThePreviousOne`). A token that is younger than one of an accepted key is not suspended. So a restart with the previous key alone locks nobody out, and revokes nothing for good.

**A regression.** A model-made tester removed the previous key from the files during a rotation, without a restart, and every token was suspended. The nodes still accepted that key, but reported only those in their files.
They now report the others too (`TestKeyFileWithoutThePreviousKeySuspendsNoToken`).

**Tokens without a fingerprint.** Those of release 0.3.0 and earlier have none until one is used as a bearer token, and were suspended only beside a token that has one. A model-made review found that by reading, and a real node
that was upgraded from 0.2.0 showed it. While no valid token has a fingerprint, the leader now presumes the key that the map has recorded since the upgrade. That may be a wrong file's, so `token confirm` replaces it with the leader's key,
and such an upgrade costs that one command (`TestAnotherKeySuspendsTokensWithoutAFingerprint`). The real node gave those results. Tokens of 0.4.0 have fingerprints, and were suspended before.

**The next key's tokens.** A restart with a third key suspends the tokens of both keys of a rotation (`TestRestartWithAThirdKeySuspendsTheTokensOfBothKeysOfARotation`). One with the previous key alone only hides those of the next
(`TestKnownIssueRestartWithThePreviousKeySuspendsNoTokenOfTheNextOne`). The map's single revision can suspend them only together with the older tokens, whose key the nodes run with. That would lock those out, and each confirmation would be undone at once.
A suspension for each key needs another field in the map and in the tokens' protocol, and was not tried.

**Remains.** The old key still undoes the revocation before `finalize-upgrade`, since a node of 0.5.0 would neither enforce nor end the suspension (`TestKnownIssueOldClusterKeyRevivesTokensBeforeTheUpgradeIsFinalized`).
So it does if the nodes return to it before a leader has committed the suspension, which the notice shows. A record on each node's own disk could close that interval, and was not tried. The old key's holder is root in any case.

**Tests.** `TestTokensCountAsRevokedUnderAnotherClusterKey` required a valid token after the return. It now requires a suspended one, and a valid one after the confirmation, and replaces the expected failure.
`TestOneMemberWithAnotherKeySuspendsNoToken`. Three real nodes gave the same results.

## A loopback directory of release 0.3.0

That release stored [nothing that depends on the key](bug-restart-without-key-serves-as-root.md). With a loopback address its directory equals that of a development cluster, which must start without a key.
The first start of a later release with the key protects it. `TestKnownIssueLoopbackDirectoryWithoutAMarkerStartsWithoutItsKey` shows the start before that, on a directory whose marker it has deleted.

The tokens in its map are no evidence either, since a development cluster can have tokens, and a cluster with a key needs none. The only safe rule would refuse the first start of every development cluster of those releases, until its
operator states that it had no key. That is a question for each such directory, where the start that it guards needs an operator who drops `--cluster-key` in the same step as the upgrade, and exposes only loopback. It was not built.
