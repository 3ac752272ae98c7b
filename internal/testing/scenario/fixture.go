package scenario

import (
	"cmp"
	"log/slog"
	"testing"
	"testing/synctest"
	"time"

	"github.com/palisade-docs/quire"
	"github.com/palisade-docs/quire/internal/node"
	"github.com/palisade-docs/quire/internal/testing/chaos"
	"github.com/palisade-docs/quire/internal/testing/testcluster"
)

// The settings of every scenario.
const (
	// The windows are short, so that snapshots expire and history is reclaimed during a test.
	ConflictWindow   = 4 * time.Second
	ReadWindow       = 8 * time.Second
	JournalRetention = 10 * time.Second
	OutcomeRetention = 3 * time.Minute
	UploadLease      = 6 * time.Second
	pinDelay         = 2 * time.Second

	WorkerCount = 8
	ThinkTime   = 40 * time.Millisecond
	// warmUpDuration lets the load fill the key space before the first fault.
	warmUpDuration = 2 * time.Second
	// FailoverTimeout bounds the time until a majority commits again.
	FailoverTimeout = 5 * time.Second
)

// Options configure Run.
type Options struct {
	NodeCount int
	Seed      uint64
	// FaultTolerance is as in quire.InitOptions.
	FaultTolerance *int
	// DiskBytes is the size of each disk. With 0 the disks report no size and never fill.
	DiskBytes int64
	// These default to the constants of the same names.
	OutcomeRetention, JournalRetention, ThinkTime time.Duration
	// ConfigureNode and OnNodeFailure are as in testcluster.Options.
	ConfigureNode func(index int, config *node.Config)
	OnNodeFailure func(index int, err error)
	// These are as in chaos.Options.
	IsRetained          bool
	MaxSnapshotLifetime time.Duration
	// IsLight selects a load with a fifth of the requests and no large bodies, for long scenarios.
	IsLight bool
	// IsSerial keeps other tests from running meanwhile.
	IsSerial bool
}

// Fixture is a simulated cluster under recorded load.
type Fixture struct {
	*Recording
	Cluster *Cluster
}

// Run runs scenario in a bubble, and then checks the history. scenario must heal its faults.
func Run(t *testing.T, options Options, scenario func(*testing.T, *Fixture)) {
	if !options.IsSerial {
		t.Parallel()
	}
	synctest.Test(t, func(t *testing.T) {
		f := StartFixture(t, options)
		scenario(t, f)
		// A short scenario may end before the first conflict of its load.
		for deadline := time.Now().Add(chaos.RecoveryTimeout); !f.Load.HasConflict() && time.Now().Before(deadline); {
			time.Sleep(100 * time.Millisecond)
		}
		if report := f.CheckHistory(); report.ReplyCounts["commit aborted (conflict)"] == 0 {
			t.Error("the load had no conflict, so it did not test certification")
		}
		f.Cluster.WaitUntilHealthy(chaos.RecoveryTimeout)
	})
}

// StartFixture starts a cluster and its load in the current bubble, and returns after the warm-up.
func StartFixture(t *testing.T, options Options) *Fixture {
	outcomeRetention, journalRetention := cmp.Or(options.OutcomeRetention, OutcomeRetention), cmp.Or(options.JournalRetention, JournalRetention)
	cluster := StartCluster(t, options.DiskBytes, testcluster.Options{
		NodeCount: options.NodeCount, Seed: options.Seed, LogLevel: slog.LevelInfo, OnNodeFailure: options.OnNodeFailure, ConfigureNode: options.ConfigureNode,
		Init: quire.InitOptions{
			ConflictWindow: ConflictWindow, ReadWindow: ReadWindow, JournalRetention: journalRetention,
			OutcomeRetention: outcomeRetention, UploadLease: UploadLease, FaultTolerance: options.FaultTolerance,
		},
	})
	config := cluster.GetClientConfig()
	config.PinDelay = pinDelay
	thinkTime := cmp.Or(options.ThinkTime, ThinkTime)
	if options.IsLight {
		thinkTime *= 5
	}
	f := &Fixture{Cluster: cluster, Recording: StartRecording(t, chaos.Options{
		Config: config, WorkerCount: WorkerCount, Seed: options.Seed, ThinkTime: thinkTime, OmitsLargeBodies: options.IsLight,
		MaxSnapshotLifetime: options.MaxSnapshotLifetime, IsRetained: options.IsRetained,
		SnapshotWindow: ConflictWindow, OutcomeRetention: outcomeRetention, JournalRetention: journalRetention,
	})}
	time.Sleep(warmUpDuration)
	return f
}

// RestartNodes starts the nodes on their current disks.
func (f *Fixture) RestartNodes(indexes ...int) {
	for _, index := range indexes {
		f.Cluster.Cluster.Restart(index)
	}
}
