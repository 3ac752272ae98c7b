package certifier

import "testing"

func TestVotersCheckpointAtDifferentEntries(t *testing.T) {
	const voterCount, intervalCount = 3, 4
	voterIDsBySecond := map[int]uint64{}
	for nodeID := uint64(1); nodeID <= voterCount; nodeID++ {
		voter := newTestVoter(t, nil)
		voter.Machine.config.NodeID = nodeID
		for second := range intervalCount * checkpointIntervalMs / 1000 {
			voter.commitWrite("key")
			if voter.advanceSeconds(1); voter.outcomes.GetUnfrozenCount() == 0 {
				requireEqual(t, "other voter with a checkpoint at this entry", voterIDsBySecond[second], 0)
				voterIDsBySecond[second] = nodeID
			}
		}
	}
	requireEqual(t, "checkpoint count", len(voterIDsBySecond), voterCount*intervalCount)
}
