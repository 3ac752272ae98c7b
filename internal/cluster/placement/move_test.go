package placement

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/palisade-docs/quire/internal/cluster/topology/topologypb"
)

// The drain starts moves that leave node 2 as the only member of each set.
func TestMoveDoesNotCompleteOntoRemovedNode(t *testing.T) {
	m := newModel(t, 1, 2, 1, nil)
	m.progressPercent = 0
	m.setMap(SetDraining(m.input.Map, 1, true))
	m.setMap(PlanNextMap(m.input), nil)
	if group := m.input.Map.BlobGroups[0]; !slices.Contains(group.Leaving, 1) {
		t.Fatalf("node 1 is not leaving group %v", group)
	}
	m.setMap(SetDraining(m.input.Map, 1, false))
	next := beginNextMap(m.input.Map)
	next.Nodes = next.Nodes[:1]
	m.setMap(next, nil)
	if group := PlanNextMap(m.input).BlobGroups[0]; !slices.Contains(group.Members, 1) {
		t.Errorf("group %v has left the only remaining node", group)
	}
}

func TestOverdueHeartbeatCancelsNoMove(t *testing.T) {
	const zones = "abcaaab"
	m := newModelWithLayout(t, 1, len(zones), 1, new(uint32(1)), func(index int, node *topologypb.Node) {
		if node.DeclaredRole, node.Host, node.Zone = RoleVoter, fmt.Sprint("host", index), zones[index:index+1]; index >= 3 {
			node.DeclaredRole = RoleStorage
		}
	})
	m.settle()
	m.setMap(SetDraining(m.input.Map, 4, true))
	m.setMap(PlanNextMap(m.input), nil)
	index := slices.IndexFunc(m.input.Map.BlobGroups, func(group *topologypb.BlobGroup) bool { return len(group.Joining) > 0 })
	if index < 0 {
		t.Fatal("the drain has started no move")
	}
	moving := m.input.Map.BlobGroups[index]
	health := m.input.Health[moving.Joining[0]]
	health.Silence = time.Second
	m.input.Health[moving.Joining[0]] = health
	if group := PlanNextMap(m.input).BlobGroups[index]; group.MoveEpoch != moving.MoveEpoch {
		t.Errorf("group %v has become %v, expected the same move", moving, group)
	}
}

func TestLargeStripesMoveFewAtOnce(t *testing.T) {
	m := newModel(t, 1, 6, 3, new(uint32(1)))
	m.input.Map.Settings.MaxShardBytes = 1 << 20
	m.setFolders("tenant", 300, 1<<19)
	m.settle()
	m.checkBalance("shard bytes", m.sumShardBytes())
}
