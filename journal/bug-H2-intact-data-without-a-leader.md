# A cluster whose data is intact gets no leader

**Found by** a model-made check of the known limits. **Open.**

| How it shows | Cause | The fix to try | Test |
|---|---|---|---|
| All nodes lose power just after a join, and the leader does not return. `cluster recover` is refused with "have seen committed entries that no reachable voter has" | `ServeJoins` sends the new map without its log position, so the joining node cannot show that the voters have all that it has seen | Done: it sends a position that covers the map | `TestRecoveryAfterAPowerCutDuringAJoin` |
| Two of three voters each have one flipped bit, in different Raft records. The error advises a restore | A damaged voter counts as if it had lost its whole log | Keep its term, vote and last index, and fetch only the damaged records from a peer | `TestKnownIssueDamageToDifferentRecordsOfTwoVotersStopsCommits` |
| `--join` lists an address that never was a member. It is accepted, and after the next full restart there is no leader | A silent seed may have become a voter since an old image was taken, so recovery waits for it | Report such a seed as a problem while there is a leader. Ignoring it needs another proof against old images | `TestKnownIssueSeedThatIsNoMemberBlocksAFullRestart` |

The causes come from reading the code. The reproduction scripts `recover-refused-after-join`, `disjoint-damage-on-two-voters-stops-cluster` and `stale-seed-blocks-restart` still fail.
