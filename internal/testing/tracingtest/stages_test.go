package tracingtest

import (
	"errors"
	"fmt"
	"log/slog"
	"path"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"github.com/palisade-docs/quire"
	"github.com/palisade-docs/quire/internal/node"
	"github.com/palisade-docs/quire/internal/testing/testcluster"
)

const linkDelay = 500 * time.Microsecond

// fixture is a cluster with roles. syncDelays has the duration of a sync of a write-ahead log, by role.
type fixture struct {
	cluster    *testcluster.Cluster
	client     *quire.Client
	syncDelays map[string]*atomic.Int64
}

func startFixture(t *testing.T, configureNode func(*node.Config)) *fixture {
	roles := []string{"voter", "voter", "voter", "gateway", "gateway", "gateway", "storage", "storage", "storage"}
	f := &fixture{syncDelays: map[string]*atomic.Int64{"voter": {}, "gateway": {}, "storage": {}}}
	f.cluster = testcluster.Start(t, testcluster.Options{
		NodeCount: len(roles), Seed: 1, LogLevel: slog.LevelError,
		ConfigureNode: func(index int, config *node.Config) {
			configureNode(config)
			config.Role, config.FS = roles[index], errorfs.Wrap(vfs.NewMem(), errorfs.InjectorFunc(func(operation errorfs.Op) error {
				if extension := path.Ext(operation.Path); operation.Kind == errorfs.OpFileSyncData && (extension == ".wal" || extension == ".spare") {
					time.Sleep(time.Duration(f.syncDelays[roles[index]].Load()))
				}
				return nil
			}))
		},
	})
	f.cluster.Network.SetDelay(linkDelay, 0)
	f.client = f.cluster.Connect()
	// These open the connections.
	for range 10 {
		f.traceFolderTransaction(t, 0)
	}
	time.Sleep(time.Second)
	return f
}

// traceFolderTransaction lists a folder, works for workDuration, and moves its file. It requires the stages to cover the whole call.
func (f *fixture) traceFolderTransaction(t *testing.T, workDuration time.Duration) []quire.Stage {
	startTime := time.Now()
	result, err := f.client.Transact(t.Context(), func(tx *quire.Tx) error {
		listing, err := tx.List(t.Context(), "tenant/folder/")
		if err != nil {
			return err
		}
		time.Sleep(workDuration)
		for _, entry := range listing.Entries {
			tx.Move(entry.Key, "tenant/archive/"+path.Base(entry.Key))
		}
		tx.Put(fmt.Sprintf("tenant/folder/%d", time.Now().UnixNano()), []byte("body"))
		return nil
	}, quire.WithTrace())
	if err != nil {
		t.Errorf("Transact: %v", err)
	}
	stages, total := result.Trace.GetStages(), time.Duration(0)
	for _, stage := range stages {
		total += stage.Duration
	}
	if expected := time.Since(startTime); total != expected {
		t.Errorf("the stages add up to %v, expected %v: %v", total, expected, stages)
	}
	return stages
}

func findLongestStage(stages []quire.Stage) quire.Stage {
	return slices.MaxFunc(stages, func(a, b quire.Stage) int { return int(a.Duration - b.Duration) })
}

func TestLongestStageNamesTheDelay(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const delay = 30 * time.Millisecond
		f := startFixture(t, func(*node.Config) {})
		checkStage := func(stages []quire.Stage, expectedName string, isOnNode bool) {
			t.Helper()
			t.Log(stages)
			if longest := findLongestStage(stages); longest.Name != expectedName || (longest.NodeID != 0) != isOnNode || longest.Duration < delay/2 {
				t.Errorf("the longest stage is %v, expected %s of about %v", longest, expectedName, delay)
			}
			time.Sleep(time.Second)
		}
		checkStage(f.traceFolderTransaction(t, delay), "client.function", false)
		for role, expectedName := range map[string]string{"voter": "leader.raft", "gateway": "blob.Put"} {
			f.syncDelays[role].Store(int64(delay))
			stages := f.traceFolderTransaction(t, 0)
			f.syncDelays[role].Store(0)
			checkStage(stages, expectedName, true)
		}

		var holder sync.WaitGroup
		holder.Go(func() { f.traceFolderTransaction(t, 2*delay) })
		time.Sleep(delay / 2)
		stages := f.traceFolderTransaction(t, 0)
		holder.Wait()
		checkStage(stages, "sequencer.AwaitFolder", true)
	})
}

func TestTraceIsReturnedOnlyOnRequest(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		client, failure := testcluster.Start(t, testcluster.Options{NodeCount: 1}).Connect(), errors.New("function failed")
		result, err := client.Transact(t.Context(), func(tx *quire.Tx) error { tx.Put("a", nil); return nil })
		if err != nil || result.Trace != nil {
			t.Errorf("Transact without WithTrace = %+v, %v; expected no trace", result, err)
		}
		result, err = client.Transact(t.Context(), func(*quire.Tx) error { time.Sleep(time.Second); return failure }, quire.WithTrace())
		if expected := []quire.Stage{{Name: "client.function", Duration: time.Second}}; !errors.Is(err, failure) || !slices.Equal(result.Trace.GetStages(), expected) {
			t.Errorf("a failed Transact has the stages %v and the error %v, expected %v", result.Trace.GetStages(), err, expected)
		}
	})
}
