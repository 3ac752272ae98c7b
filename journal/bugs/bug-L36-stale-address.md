# A stale address made an intact voter count as lost

Found by a model-made tester on real processes. All nodes restarted, one voter on an old image. For some seconds the address of an intact voter led to a storage node,
as a stale DNS record does. The other two voters elected a leader, and an acknowledged object was `not_found`. `cluster recover` also skipped `--stopped` for that voter.

**Cause.** `Member.IsDiskLost` took any process with another node id or cluster id for a new disk at that address.

**Fix.** An answer counts only if the process advertises the member's address (`describeMemberAddress`). The same mistake was in `areVotersReplaced`,
where another node's answer kept a member from counting as silent. A process that advertises the address on an empty directory is still a lost disk, so a late mount counts toward f.

**Rejected.** Comparing disk ids alone: a stranger has another disk id too.

**Cost.** None.

**Test.** `TestAddressThatLeadsToAnotherMemberIsNoLostDisk` has five voters, since three [now wait](bug-L37-empty-disk-and-old-image.md) beside any lost disk. It fails without the fix.
The change in `areVotersReplaced` has no test of its own. The reproduction script `stale-address-counts-voter-as-lost` passed in both runs.
