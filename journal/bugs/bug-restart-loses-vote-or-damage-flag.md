# A restart made a reachable voter dormant, or hid unreadable data

Both were leads from model-made readings of the code.

**A follower restarted while its link to the leader was broken.** It could not finish its recovery, and the other follower did not report a recovering voter as reachable. So it became dormant, and the leader's failure
ended the quorum. A reachable voter now never becomes dormant: it answers forwarded queries, so no restart waits for it (`TestVoterThatRestartsWithoutALinkToTheLeaderKeepsItsVote`).

**A holder counts its unreadable items only in its first comparison after a start.** An earlier report cleared the map's record of them, which protects a stopped node from an unforced removal.
The record now stays while the node reports an incomplete group (`TestUnreadableDataOutlastsTheFirstReportAfterARestart`). Only the planner's model showed this.
