package workload

import (
	"math"
	"slices"
	"testing"

	"github.com/palisade-docs/quire/internal/tools/workload/namespace"
)

func newTestLayout(t testing.TB, objectCount int) *layout {
	t.Helper()
	generated, err := namespace.New(namespace.Parameters{FormatVersion: namespace.FormatVersion, ObjectCount: objectCount, Seed: 1, ObjectBytes: 1, ManifestBytes: 512})
	if err != nil {
		t.Fatal(err)
	}
	return newGeneratedLayout(generated, Part{Count: 1})
}

func TestSkewHonorsCapAndHotTenantShare(t *testing.T) {
	model := newSkewModel(GetDefaultRunOptions().Skew, newTestLayout(t, 2_000_000), 1)
	for _, rate := range []float64{100, 25_000, 60_000, 100_000} {
		var previousTenants []int32
		for epoch := range 3 {
			hotTenants := model.drawHotTenants(epoch, model.getMaxShare(rate))
			var totalShare, hotShare float64
			for folder, share := range model.getShares(epoch, rate) {
				totalShare += share
				if slices.Contains(hotTenants, model.layout.folders[folder].tenant) {
					hotShare += share
				}
				if share*rate > 10+1e-6 {
					t.Fatalf("at %g/s, folder %d gets %g/s", rate, folder, share*rate)
				}
			}
			if math.Abs(totalShare-1) > 1e-6 || math.Abs(hotShare-0.25) > 1e-6 || len(hotTenants) != 3 || slices.Equal(hotTenants, previousTenants) {
				t.Errorf("at %g/s in epoch %d, shares total %g and tenants %v get %g", rate, epoch, totalShare, hotTenants, hotShare)
			}
			previousTenants = hotTenants
		}
	}
}

func TestUncappedSkewIsZipf(t *testing.T) {
	model := newSkewModel(Skew{Exponent: 0.8}, newTestLayout(t, 100_000), 1)
	shares := model.getShares(0, 1e6)
	slices.Sort(shares)
	slices.Reverse(shares)
	for _, rank := range []int{2, 10, 1000} {
		if ratio := shares[0] / shares[rank-1]; math.Abs(ratio/math.Pow(float64(rank), 0.8)-1) > 1e-6 {
			t.Errorf("rank 1 has %g times the share of rank %d", ratio, rank)
		}
	}
}

func TestSkewIsUniformIfTheCapCannotHold(t *testing.T) {
	model := newSkewModel(GetDefaultRunOptions().Skew, newTestLayout(t, 10_000), 1)
	shares := model.getShares(0, 1e6)
	for _, folder := range model.rankedFolders {
		if math.Abs(shares[folder]*float64(len(model.rankedFolders))-1) > 1e-6 {
			t.Fatalf("folder %d has share %g among %d folders", folder, shares[folder], len(model.rankedFolders))
		}
	}
}
