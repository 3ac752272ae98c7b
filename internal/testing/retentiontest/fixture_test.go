package retentiontest

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"iter"
	"maps"
	"math/rand/v2"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/palisade-docs/quire"
	"github.com/palisade-docs/quire/internal/base/release"
	"github.com/palisade-docs/quire/internal/node"
	"github.com/palisade-docs/quire/internal/testing/scenario"
	"github.com/palisade-docs/quire/internal/testing/testcluster"
)

// tree maps keys to bodies.
type tree map[string]string

// fixture is a simulated cluster with short windows.
type fixture struct {
	*testing.T
	cluster *testcluster.Cluster
	client  *quire.Client
	random  *rand.Rand
	// clockOffset is added to the wall clocks of all nodes.
	clockOffset atomic.Int64
}

func runFixture(t *testing.T, nodeCount int, run func(*fixture)) {
	runFixtureAtClusterVersion(t, nodeCount, release.GetSupport().Max, run)
}

func runFixtureAtClusterVersion(t *testing.T, nodeCount int, clusterVersion release.ClusterVersion, run func(*fixture)) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		f := &fixture{T: t, random: rand.New(rand.NewPCG(1, 2))}
		setClock := func(_ int, config *node.Config) {
			config.InitialClusterVersion = clusterVersion
			config.Clock = func() time.Time { return time.Now().Add(time.Duration(f.clockOffset.Load())) }
		}
		f.cluster = testcluster.Start(t, testcluster.Options{NodeCount: nodeCount, ConfigureNode: setClock, HasInitialGap: true, Init: quire.InitOptions{
			ConflictWindow: scenario.ConflictWindow, ReadWindow: scenario.ReadWindow, JournalRetention: scenario.JournalRetention,
			UploadLease: scenario.UploadLease, FaultTolerance: new(min(1, nodeCount/2)),
		}})
		f.client = f.cluster.Connect()
		run(f)
	})
}

// requireValue panics on an error, since a function with two results must be a call's only argument.
func requireValue[Value any](value Value, err error) Value {
	if err != nil {
		panic(err)
	}
	return value
}

func getError[Value any](_ Value, err error) error { return err }

func (f *fixture) requireError(err, expected error, messagePart string) {
	f.Helper()
	if !errors.Is(err, expected) || !strings.Contains(err.Error(), messagePart) {
		f.Fatalf("error is %v, expected %v with %q", err, expected, messagePart)
	}
}

func (f *fixture) setRetention(prefix string, duration time.Duration) quire.Version {
	return requireValue(f.client.SetRetention(f.Context(), prefix, duration, quire.AllowErasure()))
}

func (f *fixture) putText(key, text string) quire.Version {
	return requireValue(f.client.Put(f.Context(), key, []byte(text))).Version
}

// generateBody returns bytes that no compression changes.
func (f *fixture) generateBody(size int) string {
	body := make([]byte, size)
	for index := range body {
		body[index] = byte(f.random.Uint32())
	}
	return string(body)
}

// passReadWindow moves the read floor above all versions so far.
func (f *fixture) passReadWindow() {
	f.putText("clock", "")
	time.Sleep(2 * scenario.ReadWindow)
}

func (f *fixture) readTree(client *quire.Client, prefix string, version quire.Version) (tree, error) {
	snapshot, err := client.SnapshotAt(f.Context(), version)
	if err != nil {
		return nil, err
	}
	defer snapshot.Close()
	found := tree{}
	for item, err := range snapshot.Scan(f.Context(), prefix, quire.Recursive()) {
		if err != nil {
			return nil, err
		}
		object, err := snapshot.Get(f.Context(), item.Key)
		if err != nil {
			return nil, err
		}
		found[item.Key] = string(object.Body)
	}
	return found, nil
}

func (f *fixture) requireTree(prefix string, version quire.Version, expected tree) {
	f.Helper()
	if actual, err := f.readTree(f.client, prefix, version); err != nil || !maps.Equal(actual, expected) {
		f.Fatalf("%q at version %d is %.20q (error %v), expected %.20q", prefix, version, actual, err, expected)
	}
}

// requireWrites compares writes in the form "KEY=SIZE<SOURCE" or "KEY deleted".
func (f *fixture) requireWrites(writes iter.Seq2[quire.ObjectVersion, error], expected ...string) {
	f.Helper()
	var actual []string
	for written, err := range writes {
		if requireValue(written, err).IsDeleted {
			actual = append(actual, written.Key+" deleted")
		} else {
			actual = append(actual, strings.TrimSuffix(fmt.Sprintf("%s=%d<%s", written.Key, written.Size, written.MovedFrom), "<"))
		}
	}
	if !slices.Equal(actual, expected) {
		f.Fatalf("writes are %q, expected %q", actual, expected)
	}
}

// findFiles returns the files of all nodes that contain text.
func (f *fixture) findFiles(text string) (paths []string) {
	for index := range f.cluster.GetNodeCount() {
		disk := f.cluster.CopyDisk(index)
		scenario.VisitFiles(disk, "", func(path string, _ int64) {
			if file, err := disk.Open(path); err == nil && bytes.Contains(requireValue(io.ReadAll(file)), []byte(text)) {
				paths = append(paths, fmt.Sprint(index, ":", path))
			}
		})
	}
	return paths
}
