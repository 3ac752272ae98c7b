package blob

import (
	"context"
	"slices"
	"testing"
	"testing/synctest"
	"time"
)

func (f *fixture) trackNewGroups(id uint64) {
	view := f.Environments[2].View
	f.holders[id].TrackNewGroups(func(context.Context) (uint64, error) { return view.GetState().Map.NextBlobGroupId, nil })
	synctest.Wait()
}

func TestGroupCreatedOnADeadNodeIsVerifiedOnlyByIntactMembers(t *testing.T) {
	const groupID = 2
	for _, fault := range []string{"none", "restart", "damage"} {
		t.Run(fault, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				f := newFixture(t, 3, newGroup(1, 2, 1, 2, 3))
				f.trackNewGroups(1)
				f.trackNewGroups(2)
				f.stopNode(3)
				f.setIsolated(1, true)
				f.clusterMap = f.clusterMap.CloneVT()
				f.clusterMap.Epoch, f.clusterMap.NextBlobGroupId = 2, groupID+1
				f.clusterMap.BlobGroups = append(f.clusterMap.BlobGroups, newGroup(groupID, 2, 1, 2, 3))
				f.SetMap(f.clusterMap)
				synctest.Wait()
				switch fault {
				case "restart":
					f.startNode(1, f.cutPower(0, 1)[1])
					f.trackNewGroups(1)
				case "damage":
					f.holders[1].requestComparison(groupID, true)
				}
				f.setIsolated(1, false)
				time.Sleep(time.Minute)
				for id := range f.holders {
					if isVerified := !slices.Contains(f.getReport(id).UnverifiedGroups, groupID); isVerified != (fault == "none") {
						t.Errorf("on node %d isVerified is %t", id, isVerified)
					}
				}
			})
		})
	}
}
