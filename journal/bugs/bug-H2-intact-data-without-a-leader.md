# A cluster whose data was intact got no leader

A model-made check of the known limits found three cases.

## A power cut just after a join

The leader did not return, and `cluster recover` was refused with "have seen committed entries that no reachable voter has". The joining node had received its map without a
log position, so it could not show that the voters had all that it had seen. The admission now carries one.
`TestRecoveryAfterAPowerCutDuringAJoin` and the reproduction script `recover-refused-after-join` pass.

## Different damaged records on two voters

Each voter cut its log at its first damaged record, so a majority counted as damaged, and the error advised a restore.

The replay now continues after damage, and notes the next intact entry. Any log with that entry's index and term has the entries before it. A voter without a leader fetches those from any
peer, also a recovering one, and opens its log again with them. Unlike [the bound on a voter's loss](bug-record-3-read-errors-end-the-cluster.md), that also works
if the intact voter lags, or if there is none.

`TestVotersRepairDifferentDamagedRecords` and the reproduction script `disjoint-damage-on-two-voters-stops-cluster` pass. Each round of repair takes 5 s. A majority with damaged last entries,
or without either copy of its log metadata, still needs a restore.

## A seed that never was a member: partly fixed

`--join` lists such an address, and after the next restart of all voters there is no leader. A silent seed may have become a voter since an old image was taken, so the recovery waits for it.

A cluster whose listed nodes never joined has the same disks and flags as the images of one whose listed nodes joined later and are now unreachable. So the wait can end only where
those images would exceed the fault tolerance. Refusing the seed, or its later join, was rejected, because nodes may be listed before they start.

A node now stores the seeds that a leader's map does not know. It skips up to two of them if every one of at least three voters answers, dormant ones included. Two more nodes raise f by one at most,
and that rise is refused while an earlier member is down. A second cluster then needs all 2f+1 voters on old images, unless one crashes between its last heartbeat and the growth.

`TestUnusedSeedsDoNotBlockAFullRestart`, `TestImagesWithUnusedSeedsAndADormantVoterElectNoLeader` and the reproduction script `stale-seed-blocks-restart` pass. The cost is that refusal, and that such a seed no longer exposes a revert of all voters.

The status names such a seed while there is a leader (`TestStatusNamesASeedThatIsNoMember`). And a node remembers which member answered at a seed with another spelling, such as a
DNS name. Such a seed had blocked the growth of a sole voter, and each restart while its member was dead (`TestSeedAliasesCountAsMembers`).

With a sole voter, a dead voter or three such seeds, the images could be within the grown cluster's tolerance, so the wait remains (`TestKnownIssueThreeUnusedSeedsBlockAFullRestart`).
