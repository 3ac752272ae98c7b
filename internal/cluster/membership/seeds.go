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

const (
	// unknownSeedProbeInterval spaces a voter's probes of a seed that isUnknownSeed.
	unknownSeedProbeInterval = time.Second
	// maxExemptSeedCount nodes raise the fault tolerance by at most 1, so it stays below the previous number of voters.
	maxExemptSeedCount = 2
)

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

// saveUnusedSeed adds address to Identity.UnusedSeeds, if it is a seed that a leader's map does not know.
func (d *Discovery) saveUnusedSeed(address string) {
	m := d.member
	if !d.hasLeaderMap.Load() || !slices.Contains(m.config.Seeds, address) || slices.Contains(m.getIdentity().UnusedSeeds, address) ||
		!m.isUnknownSeed(d.env.View.GetState().Map, address) {
		return
	}
	err := m.updateIdentity(func(next *membershippb.Identity) { next.UnusedSeeds = append(slices.Clone(next.UnusedSeeds), address) })
	if err != nil {
		m.config.Logger.Debug("storing an unused seed failed", "error", err)
	}
}

// areSeedsExempt reports whether the recovery may proceed without the silent seeds. If they had since become voters,
// every voter of clusterMap would have to run on an old image. It requires the mutex.
func (d *Discovery) areSeedsExempt(clusterMap *topology.Map, seeds []string) bool {
	addresses := d.listWitnessAddresses(clusterMap, seeds)
	return len(addresses) > 0 && !slices.ContainsFunc(addresses, func(address string) bool { return d.probes[address].answeredAt.Before(d.recoveryStart) }) &&
		!slices.ContainsFunc(seeds, func(seed string) bool { return d.probes[seed].completedAt.Before(d.recoveryStart) })
}

// listWitnessAddresses returns the voters whose answers together replace those of seeds, or nil if none do.
func (d *Discovery) listWitnessAddresses(clusterMap *topology.Map, seeds []string) (addresses []string) {
	voterIDs, unusedSeeds := clusterMap.GetVoterIDs(), d.member.getIdentity().UnusedSeeds
	if len(seeds) == 0 || len(seeds) > maxExemptSeedCount || len(voterIDs) < 3 ||
		slices.ContainsFunc(seeds, func(seed string) bool { return !slices.Contains(unusedSeeds, seed) }) {
		return nil
	}
	for _, id := range voterIDs {
		if id != d.env.NodeID {
			addresses = append(addresses, clusterMap.FindNode(id).Address)
		}
	}
	return addresses
}

// FillReport sets the fields of report that list seeds and fenced peers.
func (d *Discovery) FillReport(report *topologypb.NodeReport) {
	d.hasLeaderMap.Store(report.Incarnation != 0)
	report.BootId = d.member.config.Node.BootId
	report.FencedAddresses = d.member.fencedContacts.listAddresses()
	identity := d.member.getIdentity()
	if len(identity.PendingRevocations) == 0 {
		report.SettledRecoveryDigest = sumRecoveryIDs(&membershippb.Recoveries{Recoveries: identity.Recoveries})
	}
	for _, seed := range identity.UnusedSeeds {
		report.UnusedSeeds = append(report.UnusedSeeds, d.member.resolveSeed(seed))
	}
	clusterMap := d.env.View.GetState().Map
	if clusterMap.FindNode(d.env.NodeID).GetNeedsSeed() {
		report.Seeds = d.member.ResolveSeeds()
	}
	if clusterMap.FindNode(d.env.NodeID).GetIsVoter() {
		report.UnknownSeeds = d.listUnknownSeeds(func(probe probeState) bool { return probe.answeredAt.Before(probe.completedAt) })
	}
}

// ListSilentSeeds returns the seeds that may have joined after the node's map, and have not answered their last probe.
func (d *Discovery) ListSilentSeeds() []string {
	return d.listUnknownSeeds(func(probe probeState) bool {
		return probe.answeredAt.IsZero() || probe.answeredAt.Before(probe.completedAt)
	})
}

func (d *Discovery) listUnknownSeeds(isIncluded func(probeState) bool) (seeds []string) {
	clusterMap := d.env.View.GetState().Map
	d.mutex.Lock()
	defer d.mutex.Unlock()
	for _, seed := range d.member.config.Seeds {
		if isIncluded(d.probes[seed]) && d.member.isUnknownSeed(clusterMap, seed) {
			seeds = append(seeds, seed)
		}
	}
	return seeds
}
