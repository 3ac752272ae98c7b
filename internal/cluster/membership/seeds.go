package membership

import (
	"cmp"
	"maps"
	"slices"
	"time"

	"github.com/palisade-docs/quire/internal/cluster/membership/membershippb"
	"github.com/palisade-docs/quire/internal/cluster/topology"
	"github.com/palisade-docs/quire/internal/cluster/topology/topologypb"
)

// unknownSeedProbeInterval spaces a voter's probes of a seed that isUnknownSeed.
const unknownSeedProbeInterval = time.Second

// resolveSeed returns the advertised address of the member that seed is another name for, or else seed.
func (m *Member) resolveSeed(seed string) string {
	return cmp.Or(m.getIdentity().SeedAddresses[seed], seed)
}

// ResolveSeeds returns the result of resolveSeed for each seed. The Member must have an identity.
func (m *Member) ResolveSeeds() (addresses []string) {
	for _, seed := range m.config.Seeds {
		addresses = append(addresses, m.resolveSeed(seed))
	}
	return addresses
}

// saveSeedAddress records that a member which advertises address has answered at seed.
func (m *Member) saveSeedAddress(seed, address string) {
	if !slices.Contains(m.config.Seeds, seed) || m.resolveSeed(seed) == address {
		return
	}
	// A name of several members keeps the first one for as long as that is a member.
	if findMemberAt(m.getIdentity().Map, m.resolveSeed(seed)) != nil {
		return
	}
	err := m.updateIdentity(func(next *membershippb.Identity) {
		addresses := map[string]string{}
		maps.Copy(addresses, next.SeedAddresses)
		addresses[seed], next.SeedAddresses = address, addresses
	})
	if err != nil {
		m.config.Logger.Debug("storing the address of a seed failed", "error", err)
	}
}

// isUnknownSeed reports whether seed is neither a present nor a former member of clusterMap.
func (m *Member) isUnknownSeed(clusterMap *topology.Map, seed string) bool {
	address := m.resolveSeed(seed)
	return findMemberAt(clusterMap.ClusterMap, address) == nil && !slices.Contains(clusterMap.RetiredAddresses, address) && findMemberAt(m.getIdentity().InitialMap, address) == nil
}

// FillReport sets report.Seeds and report.UnknownSeeds.
func (d *Discovery) FillReport(report *topologypb.NodeReport) {
	clusterMap := d.env.View.GetState().Map
	if clusterMap.FindNode(d.env.NodeID).GetNeedsSeed() {
		report.Seeds = d.member.ResolveSeeds()
	}
	if !clusterMap.FindNode(d.env.NodeID).GetIsVoter() {
		return
	}
	d.mutex.Lock()
	defer d.mutex.Unlock()
	for _, seed := range d.member.config.Seeds {
		if probe := d.probes[seed]; probe.answeredAt.Before(probe.completedAt) && d.member.isUnknownSeed(clusterMap, seed) {
			report.UnknownSeeds = append(report.UnknownSeeds, seed)
		}
	}
}
