package workload

import (
	"math"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/palisade-docs/quire/internal/tools/workload/distribution"
)

const (
	hotTenantCount = 3
	// skewEpoch is the interval at which the hot tenants are redrawn.
	skewEpoch             = 30 * time.Second
	maxHotTenantDrawCount = 1000
)

// Skew configures the choice of source folders.
type Skew struct {
	// Exponent is the Zipf exponent of the folders; 0 is uniform.
	Exponent float64
	// FolderRateCap limits the mean transactions per second on one folder; 0 is no limit.
	FolderRateCap float64
	// HotTenantShare is the fraction of the transactions that go to three tenants.
	HotTenantShare float64
}

// skewModel computes the probability of each folder. It does not depend on the part.
type skewModel struct {
	Skew
	layout *layout
	seed   uint64
	// rankedFolders are the active folders, most popular first, and weights their Zipf weights.
	rankedFolders      []int
	weights            []float64
	tenantFolderCounts []int
}

func newSkewModel(skew Skew, layout *layout, seed uint64) *skewModel {
	m := &skewModel{Skew: skew, layout: layout, seed: seed, tenantFolderCounts: make([]int, layout.tenantCount)}
	for index, folder := range layout.folders {
		if folder.isActive {
			m.rankedFolders = append(m.rankedFolders, index)
			m.tenantFolderCounts[folder.tenant]++
		}
	}
	distribution.NewRandom(seed, labelFolderRanks).Shuffle(len(m.rankedFolders), func(a, b int) {
		m.rankedFolders[a], m.rankedFolders[b] = m.rankedFolders[b], m.rankedFolders[a]
	})
	m.weights = distribution.GetZipfWeights(len(m.rankedFolders), skew.Exponent)
	return m
}

// getMaxShare returns the largest probability that the cap allows at rate. If the folders cannot
// carry rate within the cap, it returns the probability of the uniform distribution.
func (m *skewModel) getMaxShare(rate float64) float64 {
	if m.FolderRateCap == 0 {
		return 1
	}
	return min(1, max(m.FolderRateCap/rate, 1/float64(len(m.rankedFolders))))
}

// buildTable returns the sampler of source folders in epoch, at rate transactions per second.
func (m *skewModel) buildTable(epoch int, rate float64) distribution.AliasTable {
	return distribution.NewAliasTable(m.getShares(epoch, rate))
}

// getShares returns the probability of each folder of the layout.
func (m *skewModel) getShares(epoch int, rate float64) []float64 {
	maxShare := m.getMaxShare(rate)
	hotTenants := m.drawHotTenants(epoch, maxShare)
	hotRanks, otherRanks := []int32(nil), make([]int32, 0, len(m.rankedFolders))
	for rank, folder := range m.rankedFolders {
		if slices.Contains(hotTenants, m.layout.folders[folder].tenant) {
			hotRanks = append(hotRanks, int32(rank))
		} else {
			otherRanks = append(otherRanks, int32(rank))
		}
	}
	// The cap has priority: each group passes its excess to the other.
	hotShare := min(m.HotTenantShare, maxShare*float64(len(hotRanks)))
	hotShare = max(hotShare, 1-maxShare*float64(len(otherRanks)))
	shares := make([]float64, len(m.layout.folders))
	m.distributeShare(shares, hotRanks, hotShare, maxShare)
	m.distributeShare(shares, otherRanks, 1-hotShare, maxShare)
	return shares
}

// distributeShare divides totalShare among the ascending ranks by weight. What exceeds maxShare
// goes to the later ranks, again by weight.
func (m *skewModel) distributeShare(shares []float64, ranks []int32, totalShare, maxShare float64) {
	// Suffix sums stay accurate for steep exponents, where subtracting from a total would not.
	remainingWeights := make([]float64, len(ranks)+1)
	for index, rank := range slices.Backward(ranks) {
		remainingWeights[index] = remainingWeights[index+1] + m.weights[rank]
	}
	for index, rank := range ranks {
		share := min(maxShare, max(0, totalShare)*m.weights[rank]/remainingWeights[index])
		shares[m.rankedFolders[rank]] = share
		totalShare -= share
	}
}

// drawHotTenants draws tenants in proportion to their folder counts, until they have enough
// folders to carry HotTenantShare within the cap. Otherwise it returns the largest draw.
func (m *skewModel) drawHotTenants(epoch int, maxShare float64) []int32 {
	activeTenantCount := 0
	for _, folderCount := range m.tenantFolderCounts {
		activeTenantCount += min(1, folderCount)
	}
	if m.HotTenantShare == 0 || activeTenantCount <= hotTenantCount {
		return nil
	}
	random := distribution.NewRandom(distribution.DeriveSeed(m.seed, labelHotTenants), uint64(epoch))
	neededFolderCount := int(math.Ceil(m.HotTenantShare / maxShare))
	var largest []int32
	largestFolderCount := 0
	for drawCount := 0; drawCount < maxHotTenantDrawCount && largestFolderCount < neededFolderCount; drawCount++ {
		if tenants, folderCount := m.drawDistinctTenants(random); folderCount > largestFolderCount {
			largest, largestFolderCount = tenants, folderCount
		}
	}
	return largest
}

func (m *skewModel) drawDistinctTenants(random *rand.Rand) (tenants []int32, folderCount int) {
	for len(tenants) < hotTenantCount {
		tenant := m.layout.folders[m.rankedFolders[random.IntN(len(m.rankedFolders))]].tenant
		if !slices.Contains(tenants, tenant) {
			tenants = append(tenants, tenant)
			folderCount += m.tenantFolderCounts[tenant]
		}
	}
	return tenants, folderCount
}
