package quirebackend

import (
	"context"
	"testing"
	"testing/synctest"
	"time"

	"github.com/palisade-docs/quire"
	"github.com/palisade-docs/quire/internal/base/lifetime"
	"github.com/palisade-docs/quire/internal/testing/testcluster"
	"github.com/palisade-docs/quire/internal/tools/workload"
	"github.com/palisade-docs/quire/internal/tools/workload/namespace"
)

// smallNeighborBackend has a neighbor with few objects and callers, and does not use TCP.
type smallNeighborBackend struct {
	*Backend
	config quire.Config
}

func (b smallNeighborBackend) OpenNeighbor(ctx context.Context) (workload.Neighbor, error) {
	opened, err := (&MonitoredBackend{Backend: b.Backend, config: b.config, neighborSize: neighborSize{noteCount: 50, mediaBytes: 100_000}}).OpenNeighbor(ctx)
	return smallNeighbor{opened}, err
}

type smallNeighbor struct{ workload.Neighbor }

func (n smallNeighbor) GetLoad(kind string) workload.NeighborLoad {
	load := n.Neighbor.GetLoad(kind)
	return workload.NeighborLoad{CallerCount: min(load.CallerCount, 2), RunOperation: func(ctx context.Context, callerIndex int) error {
		defer lifetime.Sleep(ctx, 100*time.Millisecond)
		return load.RunOperation(ctx, callerIndex)
	}}
}

func TestEveryKindOfNeighbor(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		cluster := testcluster.Start(t, testcluster.Options{NodeCount: 3, Seed: 1})
		backend := smallNeighborBackend{New(cluster.Connect()), cluster.GetClientConfig()}
		parameters := namespace.Parameters{FormatVersion: namespace.FormatVersion, ObjectCount: 1000, Seed: 1, ObjectBytes: 256, ManifestBytes: namespace.DefaultManifestBytes}
		if _, err := workload.Load(t.Context(), backend, workload.LoadOptions{Parameters: parameters, Part: workload.Part{Count: 1}, Concurrency: 4}); err != nil {
			t.Fatal(err)
		}
		options := workload.GetDefaultRunOptions()
		options.Scenario, options.Neighbor = workload.ScenarioNeighbor, workload.NeighborSchedule{Kinds: workload.NeighborKinds, Period: time.Second}
		options.Rate, options.Duration, options.Sleep = 40, time.Duration(len(workload.NeighborKinds)+1)*time.Second, time.Sleep
		report, err := workload.Run(t.Context(), backend, options)
		if err != nil {
			t.Fatal(err)
		}
		if !report.AuditOK || report.FailedCount > 0 || len(report.Operations) != len(workload.NeighborKinds)+1 {
			t.Errorf("the audit found %q, with %d failures and %d operations; expected one for each kind and beside_none", report.AuditProblems, report.FailedCount, len(report.Operations))
		}
		for _, kind := range workload.NeighborKinds {
			mayOutlastPeriod := kind == "paused-downloads" || kind == "index-drop"
			if counts := report.Neighbor[kind]; counts == nil || counts.SucceededCount == 0 && !mayOutlastPeriod {
				t.Errorf("the neighbor's counts of %s are %+v, expected a success", kind, counts)
			}
		}
		if listing, err := backend.client.List(t.Context(), "quire-bench-neighbor-", quire.Recursive()); err != nil || len(listing.Entries) > 0 {
			t.Errorf("after the run, the neighbor's listing is %+v, with error %v; expected no entry", listing, err)
		}
	})
}
