package faulttest

import (
	"crypto/sha256"
	"fmt"
	"io"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/palisade-docs/quire"
	"github.com/palisade-docs/quire/internal/testing/chaos"
	"github.com/palisade-docs/quire/internal/testing/chaos/processcluster"
	"github.com/palisade-docs/quire/internal/testing/scenario"
)

const (
	largeBodyBytes = 300_000_000
	largeBodyKey   = "media/video"
	// largeBodyTimeout bounds a stalled request and a repair. At the lowest background rate, a node
	// copies the body in 36 s.
	largeBodyTimeout = 5 * time.Minute
)

// largeBodyFixture is a cluster of processes with one large object, which is never held in memory.
type largeBodyFixture struct {
	*scenario.Recording
	cluster *processcluster.Cluster
	version uint64
	sha256  []byte
}

// A 300 MB body stays readable when its gateway and f-1 other holders are destroyed at its
// acknowledgement. It then survives the destruction of every other original node only if it was repaired.
func TestLargeBodySurvivesDestroyedHolders(t *testing.T) {
	for _, nodeCount := range []int{3, 5} {
		t.Run(fmt.Sprintf("nodes=%d", nodeCount), func(t *testing.T) {
			f := &largeBodyFixture{cluster: startProcesses(t, nodeCount)}
			f.Recording = scenario.StartRecording(t, chaos.Options{
				Config: f.cluster.GetClientConfig(), WorkerCount: 4, Seed: 2, ThinkTime: 100 * time.Millisecond, Prefix: "recorded/", OmitsLargeBodies: true,
			})
			digest := sha256.New()
			result, err := f.connectNode(0).PutStream(t.Context(), largeBodyKey, io.TeeReader(io.LimitReader(rand.NewChaCha8([32]byte{2}), largeBodyBytes), digest))
			f.requireNoError(err)
			f.version, f.sha256 = result.Version, digest.Sum(nil)
			for destroyed := range slices.Chunk(f.ListNodesExcept(), nodeCount/2) {
				f.replaceNodes(destroyed)
			}
			f.CheckHistory()
		})
	}
}

func (f *largeBodyFixture) requireNoError(err error) {
	f.T.Helper()
	if err != nil {
		f.T.Fatal(err)
	}
}

func (f *largeBodyFixture) connectNode(index int) *quire.Client {
	client, err := quire.Connect(f.T.Context(), quire.Config{Endpoints: f.Config.Endpoints[index : index+1], DisableDiscovery: true, Timeout: largeBodyTimeout})
	f.requireNoError(err)
	f.T.Cleanup(func() { _ = client.Close() })
	return client
}

// replaceNodes destroys nodes, reads the body without them, and waits until their successors have it.
func (f *largeBodyFixture) replaceNodes(indexes []int) {
	f.requireNoError(f.cluster.Kill(indexes...))
	f.Load.RecordEvent(fmt.Sprintf("destroy nodes %v", indexes))
	for _, index := range indexes {
		fs, directory := f.cluster.GetDataDirectory(index)
		f.requireNoError(fs.RemoveAll(directory))
	}
	survivor := f.connectNode(f.ListNodesExcept(indexes...)[0])
	f.requireBody(survivor)
	before, err := survivor.GetClusterStatus(f.T.Context())
	f.requireNoError(err)
	for _, index := range indexes {
		f.requireNoError(f.cluster.Restart(index))
	}
	// Ids rise, and the status is in their order.
	newestID := before.Nodes[len(before.Nodes)-1].ID + uint64(len(indexes))
	for deadline := time.Now().Add(largeBodyTimeout); ; time.Sleep(100 * time.Millisecond) {
		status, err := survivor.GetClusterStatus(f.T.Context())
		if err == nil && status.Healthy && status.Nodes[len(status.Nodes)-1].ID >= newestID {
			return
		}
		if time.Now().After(deadline) {
			f.T.Fatalf("%v after the replacement of nodes %v, the status is %+v with error %v", largeBodyTimeout, indexes, status, err)
		}
	}
}

func (f *largeBodyFixture) requireBody(client *quire.Client) {
	body, err := client.Open(f.T.Context(), largeBodyKey)
	f.requireNoError(err)
	defer body.Close()
	digest := sha256.New()
	size, err := io.Copy(digest, body)
	f.requireNoError(err)
	if body.Info.Version != f.version || !slices.Equal(digest.Sum(nil), f.sha256) {
		f.T.Fatalf("read %d bytes of version %d with SHA-256 %x, expected version %d and %x", size, body.Info.Version, digest.Sum(nil), f.version, f.sha256)
	}
}
