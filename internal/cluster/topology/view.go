package topology

import (
	"context"
	"fmt"
	"maps"
	"slices"
	"sync"
	"sync/atomic"

	"github.com/palisade-docs/quire/internal/base/keyspace"
	"github.com/palisade-docs/quire/internal/cluster/topology/topologypb"
	"github.com/palisade-docs/quire/internal/storage/disk"
)

// State is one immutable reading of a View.
type State struct {
	Map *Map
	// Watermarks are all zero until the node hears from a voter.
	Watermarks *topologypb.Watermarks
	// DownNodes are the members that the leader has not heard from recently, in ascending order.
	// They are a hint for routing; no safety property depends on them.
	DownNodes []NodeID
	// SlowNodes are the members that are up and much slower than their peers, in ascending order.
	// They are a hint for routing too.
	SlowNodes []NodeID
	// CatchingUpNodes have returned from an absence, and still lack commits.
	CatchingUpNodes []NodeID
	// LeaderID is the last leader that answered a heartbeat, or 0. It is a hint for routing too.
	LeaderID NodeID
	// PrimaryID is the commit gateway that should get all transactions, or 0. It is a hint for routing.
	PrimaryID NodeID
	// FullNodes has the members whose disks are short of space, as the leader last heard.
	FullNodes map[NodeID]disk.SpaceLevel
	// MemoryLimits are those that the leader last heard.
	MemoryLimits MemoryLimits
	// Superseded is closed when the View has a newer State.
	Superseded chan struct{}
}

// IsDown reports whether the node has left the cluster or the leader has not heard from it.
func (s *State) IsDown(id NodeID) bool {
	_, isListed := slices.BinarySearch(s.DownNodes, id)
	return isListed || s.Map.FindNode(id) == nil
}

// IsSlow reports whether the leader has marked the node as slow or catching up. Such a node still answers correctly.
func (s *State) IsSlow(id NodeID) bool {
	_, isListed := slices.BinarySearch(s.SlowNodes, id)
	return isListed || slices.Contains(s.CatchingUpNodes, id)
}

// GetReadFloor returns the oldest version that must stay readable somewhere in r.
func (s *State) GetReadFloor(r keyspace.Range) keyspace.Version {
	floor := s.Watermarks.ReadFloor
	for _, pin := range s.Watermarks.Pins {
		if pin.Version < floor && DecodeRange(pin.Range).Overlaps(r) {
			floor = pin.Version
		}
	}
	return floor
}

// View holds a node's latest State. Its map has been synced to the node's disk, so after a restart
// the node never acts on an older map than one that it has acted on.
type View struct {
	// Observed changes too often to be part of State.
	Observed *PositionTracker
	// Routing has the same State, except that its map may be newer and not yet stored. It is for components
	// that only send requests, and keep nothing on the disk. It has no Routing itself.
	Routing *View

	updateMutex sync.Mutex
	state       atomic.Pointer[State]
}

// NewView returns a View of initialMap.
func NewView(initialMap *Map) *View {
	view := newSingleView(initialMap, new(PositionTracker))
	view.Routing = newSingleView(initialMap, view.Observed)
	return view
}

func newSingleView(initialMap *Map, observed *PositionTracker) *View {
	view := &View{Observed: observed}
	view.state.Store(&State{Map: initialMap, Watermarks: &topologypb.Watermarks{}, Superseded: make(chan struct{})})
	return view
}

// GetState returns the latest State.
func (v *View) GetState() *State { return v.state.Load() }

// WaitForLogTimeAbove returns watermarks that include every log entry of logTimeMs or earlier.
func (v *View) WaitForLogTimeAbove(ctx context.Context, logTimeMs uint64) (*topologypb.Watermarks, error) {
	for {
		state := v.GetState()
		if state.Watermarks.LogTimeMs > logTimeMs {
			return state.Watermarks, nil
		}
		select {
		case <-state.Superseded:
		case <-ctx.Done():
			return nil, fmt.Errorf("the watermarks have log time %d ms, expected over %d: %w", state.Watermarks.LogTimeMs, logTimeMs, ctx.Err())
		}
	}
}

// SetMap publishes newMap if its epoch is above the current one.
func (v *View) SetMap(newMap *Map) {
	v.update(func(state *State) bool {
		isNewer := newMap.Epoch > state.Map.Epoch
		state.Map = newMap.withRecoveryDigest(state.Map.recoveryDigest)
		return isNewer
	})
}

// SetRecoveryDigest publishes the digest of the forced recoveries that the node has adopted.
func (v *View) SetRecoveryDigest(digest uint64) {
	v.update(func(state *State) bool {
		isDifferent := digest != state.Map.recoveryDigest
		state.Map = state.Map.withRecoveryDigest(digest)
		return isDifferent
	})
}

// SetWatermarks publishes watermarks if their log index is above the current one.
func (v *View) SetWatermarks(watermarks *topologypb.Watermarks) {
	v.update(func(state *State) bool {
		isNewer := watermarks.LogIndex > state.Watermarks.LogIndex
		state.Watermarks = watermarks
		return isNewer
	})
}

// SetDownNodes publishes ids, which are in ascending order.
func (v *View) SetDownNodes(ids []NodeID) {
	v.update(func(state *State) bool {
		isDifferent := !slices.Equal(ids, state.DownNodes)
		state.DownNodes = ids
		return isDifferent
	})
}

// SetSlowNodes publishes slowIDs, which are in ascending order, and catchingUpIDs.
func (v *View) SetSlowNodes(slowIDs, catchingUpIDs []NodeID) {
	v.update(func(state *State) bool {
		isDifferent := !slices.Equal(slowIDs, state.SlowNodes) || !slices.Equal(catchingUpIDs, state.CatchingUpNodes)
		state.SlowNodes, state.CatchingUpNodes = slowIDs, catchingUpIDs
		return isDifferent
	})
}

// SetLeader publishes leaderID and primaryID.
func (v *View) SetLeader(leaderID, primaryID NodeID) {
	v.update(func(state *State) bool {
		isDifferent := leaderID != state.LeaderID || primaryID != state.PrimaryID
		state.LeaderID, state.PrimaryID = leaderID, primaryID
		return isDifferent
	})
}

// SetFullNodes publishes levels, which the caller must not modify afterward.
func (v *View) SetFullNodes(levels map[NodeID]disk.SpaceLevel) {
	v.update(func(state *State) bool {
		isDifferent := !maps.Equal(levels, state.FullNodes)
		state.FullNodes = levels
		return isDifferent
	})
}

// update applies change to a copy of the state, and publishes the copy if change returns true.
func (v *View) update(change func(*State) bool) {
	v.updateMutex.Lock()
	defer v.updateMutex.Unlock()
	if v.Routing != nil {
		v.Routing.update(change)
	}
	previous := v.state.Load()
	next := *previous
	if change(&next) {
		next.Superseded = make(chan struct{})
		v.state.Store(&next)
		close(previous.Superseded)
	}
}
