package gateway_test

import (
	"flag"
	"log/slog"
	"math/rand/v2"
	"path"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"github.com/palisade-docs/quire"
	"github.com/palisade-docs/quire/internal/cluster/placement"
	"github.com/palisade-docs/quire/internal/node"
	"github.com/palisade-docs/quire/internal/testing/testcluster"
	"github.com/palisade-docs/quire/internal/tools/workload"
	"github.com/palisade-docs/quire/internal/tools/workload/namespace"
	"github.com/palisade-docs/quire/internal/tools/workload/quirebackend"
)

var (
	isSimulationEnabled = flag.Bool("simulate", false, "run TestSimulatedLatency and TestSimulatedPeakTraffic, which only print figures")
	simulationSeed      = flag.Uint64("simulation-seed", 1, "seed of the simulated workload and network")
	manifestBytes       = flag.Int("manifest-size", namespace.DefaultManifestBytes, "manifest size of the simulated workload")
)

// simulatedHardware is a cluster in which only messages and log syncs take time. Each takes its
// minimum plus a uniform random part of up to the same again.
type simulatedHardware struct {
	// roles has one element for each node.
	roles                        []string
	minOneWayDelay, minSyncDelay time.Duration
	// faultTolerance is 1 unless it is set.
	faultTolerance int
}

var (
	oneMachine       = simulatedHardware{roles: make([]string, 3), minOneWayDelay: 100 * time.Microsecond, minSyncDelay: 600 * time.Microsecond}
	separateMachines = simulatedHardware{
		roles: []string{
			placement.RoleVoter, placement.RoleVoter, placement.RoleVoter,
			placement.RoleGateway, placement.RoleGateway, placement.RoleGateway, placement.RoleGateway, placement.RoleGateway, placement.RoleGateway,
			placement.RoleStorage, placement.RoleStorage, placement.RoleStorage, placement.RoleStorage,
		},
		minOneWayDelay: 1400 * time.Microsecond, minSyncDelay: 1500 * time.Microsecond,
	}
)

// runSimulatedWorkload loads objectCount objects and returns the audited report of a run. It must be
// called in a synctest bubble.
func runSimulatedWorkload(t *testing.T, hardware simulatedHardware, objectCount int, configureRun func(*workload.RunOptions)) *workload.Report {
	delaySync := errorfs.InjectorFunc(func(operation errorfs.Op) error {
		if extension := path.Ext(operation.Path); operation.Kind == errorfs.OpFileSyncData && (extension == ".wal" || extension == ".spare") {
			time.Sleep(hardware.minSyncDelay + rand.N(hardware.minSyncDelay))
		}
		return nil
	})
	cluster := testcluster.Start(t, testcluster.Options{
		NodeCount: len(hardware.roles), Seed: *simulationSeed, Init: quire.InitOptions{FaultTolerance: new(max(1, hardware.faultTolerance))}, LogLevel: slog.LevelError,
		ConfigureNode: func(index int, config *node.Config) {
			// The default disk can lose power, and therefore copies a whole file at each sync.
			config.Role, config.FS = hardware.roles[index], errorfs.Wrap(vfs.NewMem(), delaySync)
		},
	})
	cluster.Network.SetDelay(hardware.minOneWayDelay, hardware.minOneWayDelay)
	backend := quirebackend.New(cluster.Connect())
	parameters := namespace.Parameters{
		FormatVersion: namespace.FormatVersion, ObjectCount: objectCount, Seed: *simulationSeed, ObjectBytes: 128, ManifestBytes: *manifestBytes,
	}
	if _, err := workload.Load(t.Context(), backend, workload.LoadOptions{Parameters: parameters, Part: workload.Part{Count: 1}, Concurrency: 16}); err != nil {
		t.Fatal(err)
	}
	options := workload.GetDefaultRunOptions()
	options.Seed, options.Warmup, options.Duration, options.Sleep = *simulationSeed, time.Second, 10*time.Second, time.Sleep
	configureRun(&options)
	report, err := workload.Run(t.Context(), backend, options)
	if err != nil {
		t.Fatal(err)
	}
	if !report.AuditOK {
		t.Fatalf("the audit found %q", report.AuditProblems)
	}
	return report
}

func TestSimulatedLatency(t *testing.T) {
	if !*isSimulationEnabled {
		t.Skip("needs -simulate")
	}
	slowMachines := separateMachines
	slowMachines.minOneWayDelay = 2500 * time.Microsecond
	setRate := func(options *workload.RunOptions) { options.Rate = 1500 }
	setOneClient := func(options *workload.RunOptions) { options.ClientCount = 1 }
	setHotFolder := func(options *workload.RunOptions) {
		options.Rate, options.Scenario, options.Duration = 200, workload.ScenarioHotFolder, 5*time.Second
	}
	setUncapped := func(options *workload.RunOptions) {
		options.ClientCount, options.Skew.FolderRateCap, options.Duration = 256, 0, 3*time.Second
	}
	for _, testCase := range []struct {
		name         string
		hardware     simulatedHardware
		configureRun func(*workload.RunOptions)
	}{
		{"separate-idle", separateMachines, setOneClient},
		{"separate-load", separateMachines, setRate},
		{"slow-load", slowMachines, setRate},
		{"single-load", oneMachine, setRate},
		{"single-hot", oneMachine, setHotFolder},
		{"single-uncapped", oneMachine, setUncapped},
	} {
		t.Run(testCase.name, func(t *testing.T) {
			t.Parallel()
			synctest.Test(t, func(t *testing.T) {
				report := runSimulatedWorkload(t, testCase.hardware, 60_000, testCase.configureRun)
				t.Logf("%s: %.0f/s, %.2f%% aborts, p50 %v ms, p99 %v ms, p99.9 %v ms, %d failed",
					testCase.name, report.CommittedPerSecond, 100*report.AbortRate, report.P50, report.P99, report.P999, report.FailedCount)
				if hot := report.HotFolder; hot != nil {
					t.Logf("%s: %.0f%% of the serial limit, %.1f%% aborts in the hot folder, %d commits of the slow client", testCase.name,
						100*hot.SerialEfficiency, 100*report.Operations["hot_folder"].AbortRate, report.Operations["slow_client"].AcknowledgedCount)
				}
			})
		})
	}
}
