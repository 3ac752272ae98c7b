package failovertest

import (
	"flag"
	"log/slog"
	"math/rand/v2"
	"path"
	"slices"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"github.com/palisade-docs/quire"
	"github.com/palisade-docs/quire/internal/cluster/placement"
	"github.com/palisade-docs/quire/internal/node"
	"github.com/palisade-docs/quire/internal/testing/knownissue"
	"github.com/palisade-docs/quire/internal/testing/testcluster"
	"github.com/palisade-docs/quire/internal/tools/workload"
	"github.com/palisade-docs/quire/internal/tools/workload/namespace"
	"github.com/palisade-docs/quire/internal/tools/workload/quirebackend"
)

var (
	commitRate  = flag.Float64("rate", 50, "folder transactions per second")
	objectCount = flag.Int("objects", 3000, "objects in the namespace")
)

const (
	oneWayDelay = 500 * time.Microsecond
	syncDelay   = 600 * time.Microsecond
	// Each period has one fault, whose duration exceeds the silence after which a node counts as down.
	periodSeconds = 6
	faultOffset   = 500 * time.Millisecond
	faultDuration = 3 * time.Second
	// maxMedianMs is 1.5 times the median without a fault.
	maxMedianMs = 18
	roleLeader  = "leader"
)

// loadedCluster is a simulated cluster with the namespace of the standard workload.
type loadedCluster struct {
	*testcluster.Cluster
	t       *testing.T
	roles   []string
	backend workload.Backend
}

func startLoadedCluster(t *testing.T, roles []string) *loadedCluster {
	return startLoadedClusterWithObjects(t, roles, *objectCount)
}

func startLoadedClusterWithObjects(t *testing.T, roles []string, objectCount int) *loadedCluster {
	delaySync := errorfs.InjectorFunc(func(operation errorfs.Op) error {
		if extension := path.Ext(operation.Path); operation.Kind == errorfs.OpFileSyncData && (extension == ".wal" || extension == ".spare") {
			time.Sleep(syncDelay + rand.N(syncDelay))
		}
		return nil
	})
	// The default disk can lose power, and therefore copies a whole file at each sync.
	var disks []vfs.FS
	for range roles {
		disks = append(disks, errorfs.Wrap(vfs.NewMem(), delaySync))
	}
	cluster := testcluster.Start(t, testcluster.Options{
		NodeCount: len(roles), Init: quire.InitOptions{FaultTolerance: new(1)}, LogLevel: slog.LevelError,
		ConfigureNode: func(index int, config *node.Config) { config.Role, config.FS = roles[index], disks[index] },
	})
	cluster.Network.SetDelay(oneWayDelay, oneWayDelay)
	c := &loadedCluster{Cluster: cluster, t: t, roles: roles, backend: quirebackend.New(cluster.Connect())}
	parameters := namespace.Parameters{FormatVersion: namespace.FormatVersion, ObjectCount: objectCount, Seed: 1, ObjectBytes: 128, ManifestBytes: namespace.DefaultManifestBytes}
	if _, err := workload.Load(t.Context(), c.backend, workload.LoadOptions{Parameters: parameters, Part: workload.Part{Count: 1}, Concurrency: 16}); err != nil {
		t.Fatal(err)
	}
	return c
}

// findNode returns the leader, or another node with role.
func (c *loadedCluster) findNode(role string) int {
	leaderIndex := c.FindLeader()
	for index, candidate := range c.roles {
		if candidate == role && index != leaderIndex {
			return index
		}
	}
	return leaderIndex
}

// blockLinks blocks both directions between a node and each of addresses.
func (c *loadedCluster) blockLinks(index int, addresses []string) (unblockLinks func()) {
	setBlocked := func(isBlocked bool) {
		for _, address := range addresses {
			c.Network.SetBlocked(address, c.GetAddress(index), isBlocked)
			c.Network.SetBlocked(c.GetAddress(index), address, isBlocked)
		}
	}
	setBlocked(true)
	return func() { setBlocked(false) }
}

func crashNode(c *loadedCluster, index int) (endFault func()) {
	c.Kill(index)
	return func() { c.Restart(index) }
}

func terminateNode(c *loadedCluster, index int) (endFault func()) {
	c.Terminate(index)
	return func() { c.Restart(index) }
}

// silenceNode is a pause as the other nodes and the clients see it.
func silenceNode(c *loadedCluster, index int) (endFault func()) {
	return c.blockLinks(index, append(c.GetClientConfig().Endpoints, testcluster.ClientAddress))
}

func isolateNode(c *loadedCluster, index int) (endFault func()) {
	return c.blockLinks(index, c.GetClientConfig().Endpoints)
}

func delayNode(c *loadedCluster, index int) (endFault func()) {
	c.Network.SetSendDelay(c.GetAddress(index), 40*time.Millisecond)
	return func() { c.Network.SetSendDelay(c.GetAddress(index), 0) }
}

type nodeFault struct {
	name       string
	beginFault func(*loadedCluster, int) (endFault func())
	limitMs    workload.Milliseconds
}

// faults run in this order, since the mark of a slow node outlasts its fault.
var faults = []nodeFault{
	{"killed", crashNode, 300},
	{"terminated", terminateNode, 300},
	{"silent", silenceNode, 1000},
	{"isolated", isolateNode, 1000},
	// TestKnownIssueSlowLeaderDelaysTransactionsByOverASecond has the goal of 1,000 ms.
	{"slow", delayNode, 1500},
}

// runFaults returns the audited report of a run in which each of faults hits a node with role, one in each period.
func (c *loadedCluster) runFaults(role string, rate float64, faults []nodeFault) *workload.Report {
	options := workload.GetDefaultRunOptions()
	options.Rate, options.Sleep, options.IncludesTimeline = rate, time.Sleep, true
	options.StartAt, options.Warmup, options.Duration = time.Now().Add(2*time.Second), time.Second, time.Duration(len(faults))*periodSeconds*time.Second
	var injecting sync.WaitGroup
	injecting.Go(func() {
		for periodIndex, fault := range faults {
			periodTime := options.StartAt.Add(options.Warmup + time.Duration(periodIndex)*periodSeconds*time.Second)
			time.Sleep(time.Until(periodTime))
			index := c.findNode(role)
			time.Sleep(time.Until(periodTime) + faultOffset)
			endFault := fault.beginFault(c, index)
			time.Sleep(time.Until(periodTime) + faultOffset + faultDuration)
			endFault()
		}
	})
	report, err := workload.Run(c.t.Context(), c.backend, options)
	if injecting.Wait(); err != nil || !report.AuditOK || report.FailedCount > 0 {
		c.t.Fatalf("the run returned %+v and error %v, expected a clean audit and no failure", report, err)
	}
	return report
}

func TestFailureOfOneNodeDelaysTransactionsBriefly(t *testing.T) {
	if testing.Short() {
		t.Skip("it takes minutes under the race detector")
	}
	separateRoles := slices.Concat(slices.Repeat([]string{placement.RoleVoter}, 3), slices.Repeat([]string{placement.RoleGateway}, 2), slices.Repeat([]string{placement.RoleStorage}, 3))
	for _, target := range []struct {
		name, role string
		roles      []string
	}{
		{"three/leader", roleLeader, make([]string, 3)},
		{"three/follower", "", make([]string, 3)},
		{"roles/leader", roleLeader, separateRoles},
		{"roles/follower", placement.RoleVoter, separateRoles},
		{"roles/gateway", placement.RoleGateway, separateRoles},
		{"roles/storage", placement.RoleStorage, separateRoles},
	} {
		t.Run(target.name, func(t *testing.T) {
			t.Parallel()
			synctest.Test(t, func(t *testing.T) {
				timeline := startLoadedCluster(t, target.roles).runFaults(target.role, *commitRate, faults).Timeline
				for periodIndex, fault := range faults {
					var maxima []workload.Milliseconds
					for _, second := range timeline[periodIndex*periodSeconds:][:periodSeconds] {
						maxima = append(maxima, *second.Max)
					}
					t.Logf("%-14s %-10s slowest transaction of each second: %4.0f ms", target.name, fault.name, maxima)
					if slowestMs := slices.Max(maxima); slowestMs > fault.limitMs {
						t.Errorf("with a %s node a transaction took %v ms, expected at most %v", fault.name, slowestMs, fault.limitMs)
					}
					// This second lies within the fault.
					if medianMs := *timeline[periodIndex*periodSeconds+2].P50; medianMs > maxMedianMs {
						t.Errorf("with a %s node the median is still %v ms after 1.5 s, expected at most %v", fault.name, medianMs, maxMedianMs)
					}
				}
			})
		})
	}
}

// The busiest folders queue until the leader is marked and has handed over. That time depends on the phase of the heartbeats.
func TestKnownIssueSlowLeaderDelaysTransactionsByOverASecond(t *testing.T) {
	knownissue.ExpectFailure(t, "with a slow leader a transaction took")
	const rate, limitMs = 300, 1000
	for phase := time.Duration(0); phase < 200*time.Millisecond; phase += 20 * time.Millisecond {
		synctest.Test(t, func(t *testing.T) {
			c := startLoadedCluster(t, make([]string, 3))
			time.Sleep(phase)
			for _, second := range c.runFaults(roleLeader, rate, []nodeFault{{beginFault: delayNode}}).Timeline {
				if *second.Max > limitMs {
					t.Fatalf("with a slow leader a transaction took %v ms at phase %v, expected at most %v", *second.Max, phase, limitMs)
				}
			}
		})
	}
}
