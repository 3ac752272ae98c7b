package builder

import (
	"context"
	"fmt"
	"math/rand/v2"
	"time"

	"github.com/palisade-docs/quire/internal/base/keyspace"
	"github.com/palisade-docs/quire/internal/cluster/topology"
	"github.com/palisade-docs/quire/internal/ordering/certifier/certifierpb"
	"github.com/palisade-docs/quire/internal/ordering/sequencer"
)

const (
	pinLease         = time.Minute
	pinRenewInterval = pinLease / 4
	// unpinTimeout bounds the removal of a pin, which otherwise expires with its lease.
	unpinTimeout = 500 * time.Millisecond
)

// snapshotPin keeps one version of a range readable.
type snapshotPin struct {
	leader             *sequencer.Client
	id                 string
	keyRange           keyspace.Range
	version            uint64
	movedAt, renewedAt time.Time
}

// newSnapshotPin returns a pin with a unique id, so that the late removal of another cannot affect it.
func newSnapshotPin(l *lineage) *snapshotPin {
	return &snapshotPin{leader: l.host.config.Sequencer, id: fmt.Sprintf("index-%d-%016x", l.partition.id, rand.Uint64()), keyRange: l.keyRange}
}

// moveTo pins version in place of the previous one.
func (p *snapshotPin) moveTo(ctx context.Context, version uint64) error {
	p.version, p.movedAt = version, time.Now()
	return p.renewLease(ctx)
}

func (p *snapshotPin) renewIfDue(ctx context.Context) error {
	if time.Since(p.renewedAt) < pinRenewInterval {
		return nil
	}
	return p.renewLease(ctx)
}

func (p *snapshotPin) renewLease(ctx context.Context) error {
	p.renewedAt = time.Now()
	pin := &certifierpb.SetPin{Id: p.id, Version: p.version, Range: topology.EncodeRange(p.keyRange), TtlMs: uint64(pinLease.Milliseconds())}
	return p.leader.ApplyCommand(ctx, &certifierpb.Command{Kind: &certifierpb.Command_SetPin{SetPin: pin}})
}

// remove also runs after ctx has ended.
func (p *snapshotPin) remove(ctx context.Context) {
	ctx, cancel := context.WithTimeout(context.WithoutCancel(ctx), unpinTimeout)
	defer cancel()
	_ = p.leader.ApplyCommand(ctx, &certifierpb.Command{Kind: &certifierpb.Command_RemovePin{RemovePin: &certifierpb.RemovePin{Id: p.id}}})
}
