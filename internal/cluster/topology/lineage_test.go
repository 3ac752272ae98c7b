package topology_test

import (
	"math/rand/v2"
	"testing"

	"github.com/palisade-docs/quire/internal/cluster/topology"
	"github.com/palisade-docs/quire/internal/cluster/topology/topologypb"
)

func advanceMap(current *topologypb.ClusterMap, isRestart bool, random *rand.Rand) *topologypb.ClusterMap {
	next := current.CloneVT()
	if next.Epoch++; isRestart {
		topology.AppendRestartMark(next, random.Uint64(), next.Epoch, 1)
	} else {
		next.NextNodeId++
	}
	return next
}

func TestLineagesDifferOnlyAfterAFork(t *testing.T) {
	// The history has more restarts than a map retains.
	const mapCount, maxForkDistance = 300, 60
	random, history := rand.New(rand.NewPCG(1, 1)), []*topologypb.ClusterMap{{Epoch: 1}}
	for len(history) < mapCount {
		history = append(history, advanceMap(history[len(history)-1], random.IntN(2) == 0, random))
	}
	for imageIndex, image := range history {
		fork := topology.GetLineage(advanceMap(image, true, random))
		for index, other := range history {
			if order := topology.CompareLineages(image, other); order != 0 {
				t.Fatalf("epochs %d and %d of one history compare as %d", image.Epoch, other.Epoch, order)
			}
			order := topology.CompareLineages(fork, other)
			isDetectable := index > imageIndex && index <= imageIndex+maxForkDistance
			if order != -topology.CompareLineages(other, fork) || index <= imageIndex && order != 0 ||
				isDetectable && (order == 0 || other.NextNodeId > fork.NextNodeId && order > 0) {
				t.Fatalf("the fork after epoch %d and the original epoch %d compare as %d", image.Epoch, other.Epoch, order)
			}
		}
	}
}
