# A forced recovery made a revoked token valid again

Tokens are part of the cluster map, so `cluster recover` from an older image dropped revocations with the commits. A node that had seen one then rewound to the recovered map and forgot it.

## Fix

Every exchange with the leader of another history first passes it the revocations that its map lacks. The node adopts that history, rewinds or stops only after they are committed there. Without a leader, it [stores them](bug-unapplied-log-overwritten.md).
A token counts as revoked if the node's map lacks it, although it was created before that map and before the first version gap that only one history has. Tokens and gaps now record their map epochs for that.
A token of an earlier release has none, and counts if its principal is among the 1,000 former ones.

| Option | Result |
|---|---|
| Revoke all tokens at a recovery | Rejected. Most recoveries drop nothing, and every service would need a new secret |
| A list of revoked ids in the map | Rejected. Each map change copies it, so it needs a limit, past which tokens revive |
| Only the list of former principals | Rejected. It would also revoke a replacement that was created after the recovery |
| Read only the stored and the applied map | Built. It passed in the simulation and failed on real processes: a leader that was killed right after its reply had the revocation only in its log. The node now also reads the last map there |

A revocation that got `outcome_unknown` can therefore take effect when its node returns.

## Until that node starts

No reachable disk tells a revoked token from a valid one. That was first taken for an inherent limit, but the cluster can refuse both.
The recovery's version gap lists the members, and each older token gets `unavailable` while that list is not empty. The leader removes a member
whose heartbeat shows that it has committed its revocations. `quire token confirm` empties the list. New tokens and root work throughout.

| Option | Result |
|---|---|
| Always wait for the operator | Rejected on paper. If all members return, a revocation is lost only with more than f old or damaged disks, as without a recovery |
| End the wait when the member is removed | Rejected on paper. An empty disk at its address removes it, without any check of the tokens |
| Answer `unauthenticated` | Rejected on paper. Clients treat that as final, and most suspended tokens are valid |

The cost is that tenants stay down after a recovery with a dead member, until one more command.

## The remaining ways (KS3)

| Case | Verdict |
|---|---|
| A suspended token scraped `/metrics`, because the suspension passed for an outage | Fixed; `TestSuspendedTokenCannotScrape` fails without it. Monitoring with a token now also stops until the suspension ends. A node that restarts without a leader knows no suspension, and serves its stored scrape tokens as in any outage |
| `token confirm` revives a token whose revocation only lost disks had | Open. The remaining disks equal those of a cluster in which nobody revoked it, and the command is the operator's statement that this is so. `TestKnownIssueConfirmationRevivesATokenWhoseRevocationIsLost` shows it |
| Images start with their own old key file, and accept the retired key | Open, as a case of more than f old images. Disk and key file equal those of a cluster that never rotated |

## Evidence

`TestTokenRevocationSurvivesARecoveryThatDropsIt`, `TestRecoverySuspendsTokensUntilEveryMemberHasRejoined`, `TestRecoveryWithALostMemberSuspendsTokensUntilTheyAreConfirmed` and `TestListRevokedTokens`. In a model-made script with three processes, the token got 200 from each node before the fix, and gets 401.
