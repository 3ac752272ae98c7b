package workload

import (
	"fmt"
	"math/rand/v2"
	"time"
)

const (
	// One in hotTenantDivisor folder transactions goes to the tenant.
	hotTenantDivisor       = 10
	hotTenantOnsetDuration = 3 * time.Second
)

// hotTenant sends a tenth of the folder transactions to one small tenant, from the end of the warmup.
type hotTenant struct {
	emptyScenario
	runner        *runner
	folders       []int
	onset, steady *operation
}

// newHotTenant chooses the smallest tenant whose folders can carry that load within the folder rate cap.
func newHotTenant(r *runner) (scenario, error) {
	foldersByTenant := make([][]int, r.layout.tenantCount)
	for index, folder := range r.layout.folders {
		if folder.isActive {
			foldersByTenant[folder.tenant] = append(foldersByTenant[folder.tenant], index)
		}
	}
	s, minFolderCount := &hotTenant{runner: r}, r.options.Rate/hotTenantDivisor/r.options.Skew.FolderRateCap
	for _, folders := range foldersByTenant {
		if float64(len(folders)) >= max(2, minFolderCount) && (s.folders == nil || len(folders) < len(s.folders)) {
			s.folders = folders
		}
	}
	if s.folders == nil {
		return nil, fmt.Errorf("scenario %s needs a tenant with %.0f folders of at least %d files", ScenarioHotTenant, minFolderCount, movesPerTransaction)
	}
	s.onset = r.registerOperation(&operation{name: "hot_tenant_onset", target: r.operations[0].target, execute: runFolderTransaction})
	s.steady = r.registerOperation(&operation{name: "hot_tenant", target: r.operations[0].target, execute: runFolderTransaction})
	r.redirectArrival = s.redirectArrival
	return s, nil
}

func (s *hotTenant) redirectArrival(next arrival, offset time.Duration, random *rand.Rand) arrival {
	elapsed := offset - s.runner.options.Warmup
	if elapsed >= 0 && next.operation == s.runner.operations[0] && random.IntN(hotTenantDivisor) == 0 {
		if next.operation, next.target = s.steady, s.folders[random.IntN(len(s.folders))]; elapsed < hotTenantOnsetDuration {
			next.operation = s.onset
		}
	}
	return next
}
