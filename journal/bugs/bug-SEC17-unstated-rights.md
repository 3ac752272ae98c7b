# SEC17: tokens got rights that nobody gave

**Found by** model-made testers, in three forms.

| Form | Cause | Fix |
|---|---|---|
| The replacement of a revoked read-only token could write | The table compares with the union of the principal's rights | The leader first compares with the named token. A former token never changes, so the check needs no log entry, and voters of 0.5.0 apply the same commands alike |
| `--allow write` also granted `read` | The Go client added it | It no longer does, so the server's refusal reaches the user |
| A token that 0.4.0 made with `--allow metrics` read and deleted everything (KS2) | That release added `read,write` by default; 0.5.0 only told operators to check | A migrated token with `write` and a cluster right has no object rights |

The last fix also stops tokens whose access was intended, since nothing records that. Their holders get `permission_denied`, and one `token create --replaces ID --allow ...` repairs it.
The rights are withheld when a node authenticates or describes the token, and the stored row is unchanged, so going back to 0.5.0 works.

**Remains.** A backup stores one row for each principal, so after a restore a replacement is still compared with the union. Only root can create it, with the rights stated.

**Tests.** `TestReplacementOfAFormerReadOnlyTokenCannotWrite`, `TestEachRightAllowsOnlyItsCalls`, `TestClusterRightOfAnEarlierReleaseGivesNoUnstatedAccess`. The reproduction scripts
`replacement-of-read-only-token-can-write`, `allow-write-grants-read` and `old-metrics-token-deletes-objects` pass.
