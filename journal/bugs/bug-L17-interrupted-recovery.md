# An interrupted recovery shut out the voter with the newest commit

The manual admitted it, and a model-made test reproduced it. After Ctrl-C of `cluster recover` the missing voter returned, and three running voters
had no leader. Repeating the command dropped that voter's acknowledged commit.

## Cause

The reachable nodes store a recovery 5.5 s before it forces their voters. From then on they refused every node that had seen more, although nothing
had been dropped yet.

## Fix

A recovery names the voters that it forces. Each decides once, durably, between being forced and revoking. A node that cannot adopt a recovery asks
all of them to revoke it. If all do, it has forced nobody, and its id spreads in a set of discarded recoveries. The ordinary recovery rule then elects the voter
with the commit.

Finishing the recovery after Ctrl-C was rejected: it drops the commit, and a crash of the coordinator has the same effect as before. So was letting each
node forget a recovery by itself: a voter that was forced could then be elected without the fence.

A model-made test of the fix found two hangs. A voter of the recovery that had lost its disk could never revoke it; it is now exempt
(`TestUnfinishedRecoveryIsRevokedWithoutALostVoter`). And a node that a completed recovery had fenced revoked every later one; it now stops at the first
that it cannot revoke (`TestFencedVoterRevokesNoLaterRecovery`). A further test found that a node which had discarded a recovery never rejoined if a
repeated command overtook that news. A confirmed set now overrides the discard (`TestVoterRejoinsAfterItsRevocationWasOvertaken`).

## Evidence

`TestReturningVoterRevokesUnfinishedRecovery`. The reproduction script `interrupted-recover-drops-returned-commit` passes.

## Cost

One more sync on each voter in a recovery. Once one voter has decided to be forced, the recovery can only be completed.
