package heartbeat

import (
	"testing"
	"time"

	"github.com/palisade-docs/quire/internal/base/keyspace"
	"github.com/palisade-docs/quire/internal/cluster/topology"
	"github.com/palisade-docs/quire/internal/cluster/topology/topologypb"
)

func TestOnlyAReturnedMemberIsCatchingUp(t *testing.T) {
	previous := lastBeat{at: time.Unix(0, 0)}
	for index, step := range []struct {
		gap                                         time.Duration
		incarnation, appliedVersion, arrivalVersion uint64
		isExpected                                  bool
	}{
		{minInterval, 1, 10, 100, false},
		{minInterval, 1, 20, 200, false},
		{silenceLimit, 1, 200, 1000, true},
		{minInterval, 1, 900, 1100, true},
		{minInterval, 1, 1100, 1200, false},
		{minInterval, 0, 1200, 1300, true},
		{silenceLimit, 2, 1300, 1300, false},
	} {
		beat := lastBeat{
			at: previous.at.Add(step.gap), arrivalVersion: step.arrivalVersion, ranges: reportedRanges{held: keyspace.RangeSet{keyspace.FullRange}},
			report: &topologypb.NodeReport{Incarnation: step.incarnation, AppliedVersion: step.appliedVersion},
		}
		if beat.isCatchingUp = beat.checkCatchingUp(previous, topology.NewMap(&topologypb.ClusterMap{})); beat.isCatchingUp != step.isExpected {
			t.Errorf("step %d: isCatchingUp is %t, expected %t", index, beat.isCatchingUp, step.isExpected)
		}
		previous = beat
	}
}

func TestReplicaIsCatchingUpUntilItHasCopiedItsShards(t *testing.T) {
	first, second, joined := keyspace.Range{End: "h"}, keyspace.Range{Start: "h", End: "p"}, keyspace.Range{Start: "p", End: keyspace.MaxBound}
	clusterMap := topology.NewMap(&topologypb.ClusterMap{Shards: []*topologypb.Shard{
		{Id: 1, Range: topology.EncodeRange(first), Replicas: []uint64{1, 2}},
		{Id: 2, Range: topology.EncodeRange(second), Replicas: []uint64{1, 2}},
		{Id: 3, Range: topology.EncodeRange(joined), Replicas: []uint64{2}, Joining: []uint64{1}},
	}})
	previous := lastBeat{at: time.Unix(0, 0)}
	for index, step := range []struct {
		gap        time.Duration
		held       keyspace.RangeSet
		isExpected bool
	}{
		{silenceLimit, keyspace.NewRangeSet(second), true},
		{minInterval, keyspace.NewRangeSet(first, second), false},
		{minInterval, nil, true},
		{minInterval, keyspace.NewRangeSet(first), true},
		{minInterval, keyspace.NewRangeSet(first, second), false},
	} {
		beat := lastBeat{at: previous.at.Add(step.gap), arrivalVersion: 10, ranges: reportedRanges{held: step.held}, report: &topologypb.NodeReport{NodeId: 1, AppliedVersion: 10}}
		if beat.isCatchingUp = beat.checkCatchingUp(previous, clusterMap); beat.isCatchingUp != step.isExpected {
			t.Errorf("step %d: isCatchingUp is %t, expected %t", index, beat.isCatchingUp, step.isExpected)
		}
		previous = beat
	}
}
