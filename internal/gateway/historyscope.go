package gateway

import (
	"context"
	"encoding/binary"
	"slices"
	"time"

	"github.com/palisade-docs/quire/internal/base/clock"
	"github.com/palisade-docs/quire/internal/base/errcode"
	"github.com/palisade-docs/quire/internal/base/keyspace"
	"github.com/palisade-docs/quire/internal/base/release"
	"github.com/palisade-docs/quire/internal/cluster/topology"
	"github.com/palisade-docs/quire/internal/data/shard"
	"github.com/palisade-docs/quire/internal/rpc/api"
	"github.com/palisade-docs/quire/internal/rpc/auth"
)

// A read at a stated snapshot applies every purge that was acknowledged before it began. Only a ticket exempts it: that is
// a version with a keyed hash, and proves that the caller was already reading at that version. See journal/read-tickets.md.

const (
	ticketBytes = 16
	// purgeLeaseDuration is how long after its start a read round counts as including every acknowledged purge.
	purgeLeaseDuration = 250 * time.Millisecond
	// PurgeAcknowledgementDelay is the least time from a purge's commit to its response. It allows for unequal clock rates.
	PurgeAcknowledgementDelay = purgeLeaseDuration * 6 / 5
)

// purgeLease is the result of a read round.
type purgeLease struct {
	version keyspace.Version
	start   clock.Instant
}

// ChoosePurgeVersion returns a version at or above every acknowledged purge. Most calls need no read round.
func (g *Gateway) ChoosePurgeVersion(ctx context.Context) (keyspace.Version, error) {
	if lease := g.purgeLease.Load(); lease != nil && g.config.Clock.GetAge(lease.start) < purgeLeaseDuration && g.shards.isOwnVersion(lease.version) {
		return lease.version, nil
	}
	start := g.config.Clock.ReadInstant()
	version, err := g.ChooseSnapshot(ctx, 0)
	if err == nil {
		g.purgeLease.Store(&purgeLease{version, start})
	}
	return version, err
}

// hasTickets reports whether every node accepts the field read_ticket.
func (g *Gateway) hasTickets() bool {
	return topology.GetClusterVersion(g.config.View.GetState().Map.ClusterMap) >= release.ClusterVersion7
}

// issueTicket returns the read_ticket with which reads ignore the purges above version, or nil for version 0.
func (g *Gateway) issueTicket(version keyspace.Version) []byte {
	if version == 0 || !g.hasTickets() {
		return nil
	}
	return g.sealer.signTicket(version)
}

// SignTicket returns the read_ticket that a node with secrets issues for version.
func SignTicket(secrets auth.Secrets, version keyspace.Version) []byte {
	return (&descriptorSealer{getSecrets: func() auth.Secrets { return secrets }}).signTicket(version)
}

func (s *descriptorSealer) signTicket(version keyspace.Version) []byte {
	// No descriptor has a seal with an empty key.
	ticket := binary.LittleEndian.AppendUint64(make([]byte, 0, ticketBytes), version)
	return binary.LittleEndian.AppendUint64(ticket, computeSeal(s.getKeys()[0], version, "", nil, nil))
}

// openTicket returns the argument of issueTicket, or 0 unless ticket is authentic and the read window or a pin keeps its version.
func (g *Gateway) openTicket(ticket []byte, snapshot keyspace.Version) keyspace.Version {
	if len(ticket) != ticketBytes {
		return 0
	}
	version := binary.LittleEndian.Uint64(ticket)
	isSealedBy := func(candidate sealKey) bool {
		return binary.LittleEndian.Uint64(ticket[8:]) == computeSeal(candidate, version, "", nil, nil)
	}
	// The replica checks the floor of a version at or above snapshot.
	isExpired := version < snapshot && g.checkReadable(version) != nil
	if isExpired || version != snapshot && !g.shards.isOwnVersion(version) || !slices.ContainsFunc(g.sealer.getKeys(), isSealedBy) {
		return 0
	}
	return version
}

// historyRequest has the fields that ReadRequest and ReadBodyRequest share.
type historyRequest interface {
	GetSnapshot() uint64
	GetHistorySnapshot() uint64
	GetReadTicket() []byte
}

// chooseHistoryScope returns the versions, both at least snapshot, through which request applies erasures and purges.
// snapshot is that of request, or a fresh one.
func (g *Gateway) chooseHistoryScope(ctx context.Context, request historyRequest, snapshot keyspace.Version) (scope shard.HistoryScope, err error) {
	if request.GetSnapshot() == 0 {
		return shard.HistoryScope{Snapshot: snapshot, PurgeVersion: snapshot}, nil
	}
	requested, ticketVersion := request.GetHistorySnapshot(), g.openTicket(request.GetReadTicket(), snapshot)
	if requested == 0 {
		requested = ticketVersion
	}
	switch {
	case requested == 0 || requested == api.FreshHistorySnapshot:
	case g.shards.resolveAlias(requested) <= snapshot:
		scope.Snapshot = snapshot
	default:
		// After SnapshotTooOld, a recovery has made requested foreign.
		if version, err := g.ChooseSnapshot(ctx, requested); err == nil {
			scope.Snapshot = version
		} else if !errcode.Has(err, errcode.SnapshotTooOld) {
			return scope, err
		}
	}
	if scope.Snapshot == 0 {
		scope.Snapshot, err = g.ChooseSnapshot(ctx, 0)
	} else if ticketVersion == 0 && g.hasTickets() {
		ticketVersion, err = g.ChoosePurgeVersion(ctx)
	}
	scope.PurgeVersion = max(scope.Snapshot, ticketVersion)
	return scope, err
}

// applyHistoryScope returns the context for the reads at snapshot. Those of ctx itself can be cached, and wait for no later commit.
func (g *Gateway) applyHistoryScope(ctx context.Context, snapshot keyspace.Version, scope shard.HistoryScope) context.Context {
	if scope.PurgeVersion == snapshot || g.hasNoRetentionChange(snapshot, scope.PurgeVersion) {
		return ctx
	}
	return shard.WithHistoryScope(ctx, scope)
}

// hasNoRetentionChange reports whether the table of recent writes rules out an erasure or a purge in (after, through].
// Each of those writes under the folder of RetentionChangeKey.
func (g *Gateway) hasNoRetentionChange(after, through keyspace.Version) bool {
	return after >= g.config.View.GetState().Watermarks.ConflictFloor && g.shards.writes.FindOldestEquivalentVersion(through, keyspace.RetentionChangeKey) <= after
}
