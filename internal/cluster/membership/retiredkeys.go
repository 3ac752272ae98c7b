package membership

import (
	"context"
	"slices"

	"github.com/palisade-docs/quire/internal/cluster/membership/membershippb"
	"github.com/palisade-docs/quire/internal/cluster/topology/topologypb"
)

// A forced recovery may drop the retirement of a cluster key. A node that changes histories keeps refusing
// that key, and repeats the retirement at its new leader. See journal/bugs/bug-recovery-revives-key.md.

// GetPendingRetiredKeys returns Identity.PendingRetiredKeys.
func (m *Member) GetPendingRetiredKeys() []uint64 { return m.getIdentity().GetPendingRetiredKeys() }

func addPendingRetiredKeys(identity *membershippb.Identity, clusterMaps ...*topologypb.ClusterMap) {
	fingerprints := slices.Clone(identity.PendingRetiredKeys)
	for _, clusterMap := range clusterMaps {
		fingerprints = append(fingerprints, clusterMap.GetRetiredKeys()...)
	}
	slices.Sort(fingerprints)
	identity.PendingRetiredKeys = slices.Compact(fingerprints)
}

func subtractRetiredKeys(fingerprints []uint64, clusterMap *topologypb.ClusterMap) []uint64 {
	return slices.DeleteFunc(slices.Clone(fingerprints), func(fingerprint uint64) bool { return slices.Contains(clusterMap.RetiredKeys, fingerprint) })
}

// commitPendingRetirements is called periodically, until setMap has cleared them.
func (f *Fence) commitPendingRetirements(ctx context.Context) {
	if fingerprints := f.member.GetPendingRetiredKeys(); len(fingerprints) > 0 {
		ctx, cancel := context.WithTimeout(ctx, exchangeTimeout)
		defer cancel()
		_ = f.observer.RetireKeys(ctx, fingerprints)
	}
}
