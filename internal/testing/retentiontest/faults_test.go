package retentiontest

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"maps"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/palisade-docs/quire"
	"github.com/palisade-docs/quire/internal/testing/chaos"
	"github.com/palisade-docs/quire/internal/testing/scenario"
)

// With five nodes and three copies, some replicas receive the retention without holding its key.
func TestRecordedHistorySurvivesFaultsAndMoves(t *testing.T) {
	options := scenario.Options{NodeCount: 5, FaultTolerance: new(1), Seed: 1, IsRetained: true, IsLight: true, MaxSnapshotLifetime: time.Second}
	scenario.Run(t, options, func(_ *testing.T, f *scenario.Fixture) {
		time.Sleep(2 * scenario.ReadWindow)
		f.Cluster.CutPower(false, 0, 1, 2, 3, 4)
		f.RestartNodes(0, 1, 2, 3, 4)
		for index := range 5 {
			f.Cluster.WaitUntilHealthy(chaos.RecoveryTimeout)
			f.Cluster.CutPower(false, index)
			f.Cluster.WipeDisk(index)
			f.RestartNodes(index)
			time.Sleep(scenario.ReadWindow)
		}
		f.WaitUntil("a collection finishes", time.Minute, func() bool { return f.SumMetric("quire_collector_cycles_total", 0, 1, 2, 3, 4) > 0 })
	})
}

// The load reads its whole past while every range moves to new nodes, whose power fails meanwhile.
func TestRecordedHistoryMovesToNewNodes(t *testing.T) {
	options := scenario.Options{NodeCount: 3, FaultTolerance: new(1), Seed: 2, IsRetained: true, IsLight: true, MaxSnapshotLifetime: time.Second}
	scenario.Run(t, options, func(t *testing.T, f *scenario.Fixture) {
		time.Sleep(2 * scenario.ReadWindow)
		client := f.Cluster.Connect()
		for _, original := range requireValue(client.GetClusterStatus(t.Context())).Nodes {
			added := f.Cluster.AddNode()
			f.Config.Endpoints = append(slices.Clip(f.Config.Endpoints), f.Cluster.GetAddress(added))
			f.Cluster.WaitForStatus(chaos.RecoveryTimeout, func(status *quire.ClusterStatus) bool { return status.Healthy && len(status.Nodes) > added })
			if err := client.DrainNode(t.Context(), original.ID); err != nil {
				t.Fatal(err)
			}
			time.Sleep(300 * time.Millisecond)
			f.Cluster.CutPower(false, added)
			f.RestartNodes(added)
			f.Cluster.WaitForStatus(5*time.Minute, func(status *quire.ClusterStatus) bool {
				return slices.ContainsFunc(status.Nodes, func(node quire.NodeStatus) bool {
					return node.ID == original.ID && !slices.Contains(node.Roles, "shard")
				})
			})
		}
		f.WaitUntil("a collection finishes", time.Minute, func() bool { return f.SumMetric("quire_collector_cycles_total", 0, 1, 2, 3, 4, 5) > 0 })
		time.Sleep(scenario.ReadWindow)
	})
}

func TestDamagedHistoryIsRepairedOnEachNodeInTurn(t *testing.T) {
	runFixture(t, 3, func(f *fixture) {
		f.setRetention("acme/", time.Hour)
		expected := tree{"acme/note": f.generateBody(60)}
		version := f.putText("acme/note", expected["acme/note"])
		f.putText("acme/note", "")
		listIntactFiles := func(index int) []string {
			return slices.DeleteFunc(f.findFiles(expected["acme/note"]), func(path string) bool {
				return !strings.HasPrefix(path, fmt.Sprint(index, ":")) || !strings.HasSuffix(path, ".rows")
			})
		}
		// The first checkpoint writes the rows to a file.
		time.Sleep(70 * time.Second)
		for index := range 3 {
			_, path, _ := strings.Cut(listIntactFiles(index)[0], ":")
			file := requireValue(f.cluster.GetFS(index).OpenReadWrite(path, vfs.WriteCategoryUnspecified))
			offset := bytes.Index(requireValue(io.ReadAll(file)), []byte(expected["acme/note"]))
			if err := errors.Join(getError(file.WriteAt([]byte("damaged"), int64(offset))), file.Sync(), file.Close()); err != nil || len(listIntactFiles(index)) > 0 {
				f.Fatalf("node %d still has an intact file (error %v)", index, err)
			}
			if actual, err := f.readTree(f.cluster.Connect(index), "acme/", version); err != nil || !maps.Equal(actual, expected) {
				f.Fatalf("with damage on node %d, the tree is %q (error %v)", index, actual, err)
			}
			// If that read used another replica, the sweep after this change finds the damage.
			f.setRetention("acme/", time.Duration(index+2)*time.Hour)
			for deadline := time.Now().Add(10 * time.Minute); len(listIntactFiles(index)) == 0; time.Sleep(20 * time.Second) {
				if time.Now().After(deadline) {
					f.Fatalf("node %d has not repaired %s", index, path)
				}
			}
			f.cluster.WaitUntilHealthy(time.Minute)
		}
		f.requireTree("acme/", version, expected)
	})
}
