package shard

import (
	"context"
	"sync"
	"time"

	"github.com/palisade-docs/quire/internal/base/errcode"
	"github.com/palisade-docs/quire/internal/base/keyspace"
	"github.com/palisade-docs/quire/internal/cluster/topology"
)

const (
	// A replica refuses reads that would have to wait once minBacklogCount of them are waiting, the next of
	// them for longer than maxBacklogAge. They would take the CPU that it needs to catch up.
	minBacklogCount = 128
	maxBacklogAge   = 250 * time.Millisecond
	// refusalDuration is how long a router does not call a replica after such a refusal.
	refusalDuration = 50 * time.Millisecond
)

var errBacklogged = errcode.New(errcode.Overloaded, "the replicas of the key's shard are behind, and too many reads are waiting for them")

func (p *progress) isBacklogged() bool {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	return p.urgentCount >= minBacklogCount && time.Since(p.waiters[0].startTime) > maxBacklogAge
}

// admitRead is waitForVersion, unless the replica is backlogged.
func (r *Replica) admitRead(ctx context.Context, version keyspace.Version) error {
	if r.progress.getApplied() < version && r.progress.isBacklogged() {
		return errBacklogged
	}
	return r.waitForVersion(ctx, version)
}

// refusalTable has the time of each node's last refusal.
type refusalTable struct{ times sync.Map }

func (t *refusalTable) recordRefusal(id topology.NodeID) { t.times.Store(id, time.Now()) }

func (t *refusalTable) isRefusing(id topology.NodeID) bool {
	value, _ := t.times.Load(id)
	refusalTime, hasRefused := value.(time.Time)
	return hasRefused && time.Since(refusalTime) < refusalDuration
}
