# SEC16: expired tokens worked after an outage, and beside a stalled disk

**Found by** a model-made tester: 12 puts committed 21 s after the expiry, just after a quorum returned. With a sole voter's disk stalled, the token read without end.

**Cause.** Expiry was compared with commit time, which stands still while nothing commits. A linearizable read still succeeded, and marked the table as fresh.

**Fix.** A node compares with the later of commit time and the wall time of a majority of the voters, plus the age of its confirmation. It already samples those clocks for change times,
so no message changes, and a node of this release is right beside a leader of 0.5.0. One wrong clock still expires nothing.

**Rejected.** The leader's own clock in the reply: one node's clock would then refuse every expiring token.

**Wrong guess.** The new test first failed with the fix, because the mock voter reported no clock, and the median then overruled the node's own.

**Test.** `TestTokenExpiresWhileCommitTimeStandsStill`. The reproduction scripts `expired-token-works-after-outage` and `token-never-expires-on-stalled-disk` pass.
