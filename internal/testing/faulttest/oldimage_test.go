package faulttest

import (
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"

	"github.com/palisade-docs/quire"
	"github.com/palisade-docs/quire/internal/testing/chaos"
	"github.com/palisade-docs/quire/internal/testing/scenario"
	"github.com/palisade-docs/quire/internal/tools/devcluster"
)

func TestRandomImagesAcrossMembershipChanges(t *testing.T) {
	t.Parallel()
	for _, nodeCount := range []int{1, 3, 5} {
		for offset := range *seedCount {
			seed := *firstSeed + offset
			t.Run(fmt.Sprintf("nodes=%d,seed=%d", nodeCount, seed), func(t *testing.T) {
				options := scenario.Options{NodeCount: nodeCount, Seed: seed, IsLight: true, OnNodeFailure: func(index int, err error) {
					if !strings.Contains(err.Error(), "no longer a member") {
						t.Errorf("node %d failed: %v", index, err)
					}
				}}
				scenario.Run(t, options, func(t *testing.T, f *scenario.Fixture) {
					_, err := chaos.InjectFaults(t.Context(), f.Cluster, f.Load, chaos.Schedule{
						Seed: seed, Duration: 3 * *faultDuration, Progress: t.Output(),
						Kinds: []chaos.FaultKind{
							chaos.FaultOldImage, chaos.FaultOldImage, chaos.FaultOldImage, chaos.FaultJoin, chaos.FaultDrain, chaos.FaultReplacement,
							chaos.FaultPowerLoss, chaos.FaultPartition,
						},
					})
					if err != nil {
						t.Fatal(err)
					}
					f.Config.Endpoints = nil
					for _, member := range f.Cluster.WaitForStatus(chaos.RecoveryTimeout, func(*quire.ClusterStatus) bool { return true }).Nodes {
						f.Config.Endpoints = append(f.Config.Endpoints, member.Endpoint)
					}
				})
			})
		}
	}
}

// startServer runs `quire server` until the test ends or the result is called.
func startServer(t *testing.T, address, dataDirectory string, seeds ...string) (killServer func()) {
	executable, err := os.Executable()
	if err != nil {
		t.Fatal(err)
	}
	command := exec.CommandContext(t.Context(), executable, "server", "--data-dir", dataDirectory, "--listen", address, "--host", address, "--join="+strings.Join(seeds, ","))
	command.Stderr = t.Output()
	if err := command.Start(); err != nil {
		t.Fatal(err)
	}
	killServer = func() {
		// Both fail only with the expected exit.
		_ = command.Process.Kill()
		_ = command.Wait()
	}
	t.Cleanup(killServer)
	return killServer
}

func TestProcessOnImageFromBeforeGrowthRejoins(t *testing.T) {
	for _, seedCount := range []int{0, 2} {
		t.Run(fmt.Sprintf("seeds=%d", seedCount), func(t *testing.T) {
			basePort, err := devcluster.FindFreePorts(3)
			if err != nil {
				t.Fatal(err)
			}
			var config quire.Config
			for offset := range 3 {
				config.Endpoints = append(config.Endpoints, fmt.Sprintf("127.0.0.1:%d", basePort+offset))
			}
			address, dataDirectory, imageDirectory := config.Endpoints[0], t.TempDir(), filepath.Join(t.TempDir(), "image")
			killServer := startServer(t, address, dataDirectory)
			r := &scenario.Recording{T: t}
			r.WaitUntil("the cluster is initialized", chaos.RecoveryTimeout, func() bool {
				_, err := quire.InitCluster(t.Context(), quire.Config{Endpoints: config.Endpoints[:1]}, quire.InitOptions{})
				return err == nil
			})
			waitForTolerance := func(faultTolerance int) {
				r.WaitUntil(fmt.Sprintf("the fault tolerance is %d", faultTolerance), chaos.RecoveryTimeout, func() bool {
					admin, err := quire.Connect(t.Context(), config)
					if err != nil {
						return false
					}
					defer admin.Close()
					status, err := admin.GetClusterStatus(t.Context())
					return err == nil && status.Healthy && status.FaultTolerance == faultTolerance
				})
			}
			waitForTolerance(0)
			r = scenario.StartRecording(t, chaos.Options{
				Config: config, RunningNodeCount: 1, WorkerCount: scenario.WorkerCount, Seed: 19, ThinkTime: scenario.ThinkTime, OmitsLargeBodies: true,
			})
			key := r.GenerateID()
			r.CommitPut(r.ConnectClient(0), chaos.RecoveryTimeout, chaos.NewPut(key, []byte("old")))
			killServer()
			if err := os.CopyFS(imageDirectory, os.DirFS(dataDirectory)); err != nil {
				t.Fatal(err)
			}
			killServer = startServer(t, address, dataDirectory, config.Endpoints[1:]...)
			for _, added := range config.Endpoints[1:] {
				startServer(t, added, t.TempDir(), address)
			}
			waitForTolerance(1)
			client, put := r.ConnectClient(0), chaos.NewPut(key, []byte("new"))
			version := r.CommitPut(client, chaos.RecoveryTimeout, put)

			killServer()
			startServer(t, address, imageDirectory, config.Endpoints[1:1+seedCount]...)
			r.RequireObject(client, chaos.RecoveryTimeout, put, version)
			r.CommitPut(client, chaos.RecoveryTimeout, chaos.NewPut(key, []byte("newest")))
			waitForTolerance(1)
			r.CheckHistory()
		})
	}
}
