package blob

import (
	"bytes"
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/testutil"

	"github.com/palisade-docs/quire/internal/base/keyspace"
	"github.com/palisade-docs/quire/internal/base/object"
	"github.com/palisade-docs/quire/internal/cluster/environment"
	"github.com/palisade-docs/quire/internal/cluster/environment/environmenttest"
	"github.com/palisade-docs/quire/internal/cluster/topology/topologypb"
)

const testDirectory = "/data/blob"

// fixture is a cluster of holders and clients, for use inside synctest.Test.
type fixture struct {
	*environmenttest.Cluster
	t          *testing.T
	random     *rand.Rand
	clusterMap *topologypb.ClusterMap
	holders    map[uint64]*Holder
	clients    map[uint64]*Client
	logIndex   uint64
	// isMaintenanceBlocked makes startUnverified exhaust that share of the budget.
	isMaintenanceBlocked bool
}

func requireNoError(t testing.TB, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

func getCount(counter prometheus.Counter) int { return int(testutil.ToFloat64(counter)) }

func newGroup(id uint64, writeQuorum uint32, members ...uint64) *topologypb.BlobGroup {
	return &topologypb.BlobGroup{Id: id, Epoch: 1, Members: members, WriteQuorum: writeQuorum}
}

// newFiveNodeGroups returns the 10 groups of 3 among 5 nodes.
func newFiveNodeGroups() (groups []*topologypb.BlobGroup) {
	for a := uint64(1); a <= 5; a++ {
		for b := a + 1; b <= 5; b++ {
			for c := b + 1; c <= 5; c++ {
				groups = append(groups, newGroup(uint64(len(groups)+1), 3, a, b, c))
			}
		}
	}
	return groups
}

func newFixture(t *testing.T, nodeCount uint64, groups ...*topologypb.BlobGroup) *fixture {
	clusterMap := &topologypb.ClusterMap{ClusterId: "test", Epoch: 1, BlobGroups: groups, NextBlobGroupId: uint64(len(groups) + 1)}
	for id := uint64(1); id <= nodeCount; id++ {
		clusterMap.Nodes = append(clusterMap.Nodes, &topologypb.Node{Id: id})
	}
	f := &fixture{
		Cluster: environmenttest.NewCluster(t, clusterMap), t: t, random: rand.New(rand.NewPCG(1, 2)), clusterMap: clusterMap,
		holders: map[uint64]*Holder{}, clients: map[uint64]*Client{},
	}
	t.Cleanup(func() {
		for id := range f.holders {
			f.stopNode(id)
		}
	})
	for _, env := range f.Environments {
		f.openNode(env)
	}
	for id := range f.holders {
		f.waitUntilComplete(id)
	}
	return f
}

func (f *fixture) openNode(env environment.Environment) {
	holder, err := OpenHolder(env, testDirectory)
	requireNoError(f.t, err)
	f.holders[env.NodeID], f.clients[env.NodeID] = holder, NewClient(env, holder)
}

func (f *fixture) stopNode(id uint64) {
	f.StopNode(id)
	f.clients[id].Close()
	requireNoError(f.t, f.holders[id].Close())
	delete(f.holders, id)
}

func (f *fixture) startNode(id uint64, fs vfs.FS) { f.openNode(f.RestartNode(id, fs)) }

func (f *fixture) getFS(id uint64) *vfs.MemFS { return vfs.Root(f.Environments[id].FS).(*vfs.MemFS) }

// cutPower stops the nodes, and returns their file systems as they were at one instant before.
func (f *fixture) cutPower(unsyncedPercent int, ids ...uint64) map[uint64]*vfs.MemFS {
	images := map[uint64]*vfs.MemFS{}
	for _, id := range ids {
		images[id] = f.getFS(id).CrashClone(vfs.CrashCloneCfg{UnsyncedDataPercent: unsyncedPercent, RNG: f.random})
	}
	for _, id := range ids {
		f.stopNode(id)
	}
	return images
}

func (f *fixture) setIsolated(id uint64, isIsolated bool) {
	for other := range f.Environments {
		if other != id {
			f.Network.SetBlocked(environmenttest.GetAddress(id), environmenttest.GetAddress(other), isIsolated)
			f.Network.SetBlocked(environmenttest.GetAddress(other), environmenttest.GetAddress(id), isIsolated)
		}
	}
}

// changeGroup returns the next map, in which the first group has a new epoch. It does not publish it.
func (f *fixture) changeGroup(members, joining []uint64) *topologypb.ClusterMap {
	f.clusterMap = f.clusterMap.CloneVT()
	f.clusterMap.Epoch++
	group := f.clusterMap.BlobGroups[0]
	group.Epoch, group.Members, group.Joining = group.Epoch+1, members, joining
	return f.clusterMap
}

func (f *fixture) setBundleFloor(floor uint64) {
	f.logIndex++
	f.SetWatermarks(&topologypb.Watermarks{LogIndex: f.logIndex, BundleFloor: floor})
}

func (f *fixture) getReport(id uint64) *topologypb.NodeReport {
	report := &topologypb.NodeReport{}
	f.holders[id].FillReport(report)
	return report
}

// waitUntil polls in simulated time. Its timeout is below the interval of periodic comparisons.
func (f *fixture) waitUntil(description string, condition func() bool) {
	f.t.Helper()
	for deadline := time.Now().Add(45 * time.Second); !condition(); time.Sleep(50 * time.Millisecond) {
		if time.Now().After(deadline) {
			f.t.Fatalf("timed out waiting until %s", description)
		}
	}
}

func (f *fixture) waitUntilComplete(id uint64) {
	f.t.Helper()
	f.waitUntil(fmt.Sprintf("node %d is complete", id), func() bool { return len(f.getReport(id).IncompleteGroups) == 0 })
}

func (f *fixture) generateBytes(length int) []byte {
	data := make([]byte, length)
	var seed [32]byte
	for index := range seed {
		seed[index] = byte(f.random.Uint32())
	}
	_, _ = rand.NewChaCha8(seed).Read(data)
	return data
}

type storedChunk struct {
	ref  object.ChunkRef
	data []byte
}

func (f *fixture) putChunks(id, leaseEpoch uint64, count, length int) []storedChunk {
	f.t.Helper()
	bodies := make([][]byte, count)
	for index := range bodies {
		bodies[index] = f.generateBytes(length)
	}
	refs, err := f.clients[id].PutChunks(f.t.Context(), leaseEpoch, bodies)
	requireNoError(f.t, err)
	chunks := make([]storedChunk, count)
	for index := range chunks {
		chunks[index] = storedChunk{refs[index], bodies[index]}
	}
	return chunks
}

func (f *fixture) requireChunks(id uint64, chunks []storedChunk) {
	f.t.Helper()
	for _, chunk := range chunks {
		data, err := f.clients[id].GetChunk(f.t.Context(), chunk.ref)
		requireNoError(f.t, err)
		if !bytes.Equal(data, chunk.data) {
			f.t.Fatalf("node %d read other bytes for chunk %+v", id, chunk.ref)
		}
	}
}

// countLocalChunks counts index rows and reads no pack, so it triggers no repair.
func (f *fixture) countLocalChunks(id uint64, chunks []storedChunk) (count int) {
	_ = f.holders[id].useChunks(func(store *chunkStore) error {
		for _, chunk := range chunks {
			if entry, err := store.index.findEntry(chunk.ref.GroupID, convertChunkID(chunk.ref.ID)); err == nil && entry.isPresent() {
				count++
			}
		}
		return nil
	})
	return count
}

func (f *fixture) waitForLocalChunks(id uint64, chunks []storedChunk) {
	f.t.Helper()
	f.waitUntil(fmt.Sprintf("node %d has %d chunks", id, len(chunks)), func() bool { return f.countLocalChunks(id, chunks) == len(chunks) })
}

type storedBatch struct {
	refs    []object.BundleRef
	bundles [][]byte
}

func (f *fixture) putBatch(id uint64, batch Batch) storedBatch {
	f.t.Helper()
	batchRef, err := f.clients[id].PutBatch(f.t.Context(), batch)
	requireNoError(f.t, err)
	stored := storedBatch{bundles: batch.Bundles}
	for index, bundle := range batch.Bundles {
		stored.refs = append(stored.refs, object.BundleRef{Batch: batchRef, Index: uint32(index), Hash: object.HashBundle(bundle)})
	}
	return stored
}

// generateBundle returns random bytes that are opaque to readers, which reject a malformed sliced bundle.
func (f *fixture) generateBundle(length int) []byte {
	bundle := f.generateBytes(length)
	if object.IsSliced(bundle) {
		bundle[0]++
	}
	return bundle
}

func (f *fixture) putSmallBatch(id, newestSnapshot uint64) storedBatch {
	f.t.Helper()
	return f.putBatch(id, Batch{NewestSnapshot: newestSnapshot, Bundles: [][]byte{f.generateBundle(100), f.generateBundle(700)}})
}

func (f *fixture) requireBatches(id uint64, batches ...storedBatch) {
	f.t.Helper()
	var expected storedBatch
	for _, batch := range batches {
		expected.refs, expected.bundles = append(expected.refs, batch.refs...), append(expected.bundles, batch.bundles...)
	}
	var bundles [][]byte
	for len(bundles) < len(expected.refs) {
		fetched, err := f.clients[id].GetBundles(f.t.Context(), expected.refs[len(bundles):], allRanges, math.MaxInt)
		requireNoError(f.t, err)
		if fetched[0] == nil {
			f.t.Fatalf("node %d omitted the first bundle", id)
		}
		for ; len(fetched) > 0 && fetched[0] != nil; fetched = fetched[1:] {
			bundles = append(bundles, fetched[0])
		}
	}
	if !slices.EqualFunc(bundles, expected.bundles, bytes.Equal) {
		f.t.Fatalf("node %d read other bundles", id)
	}
}

func (f *fixture) hasLocalBatch(id uint64, batch storedBatch) bool {
	item, err := f.holders[id].batches.readItem(batch.refs[0].Batch.GroupID, itemID{sequence: batch.refs[0].Batch.BatchID})
	requireNoError(f.t, err)
	return item != nil
}

// listFiles returns the paths with the given suffix in a subdirectory of the holder, in ascending order.
func (f *fixture) listFiles(id uint64, subdirectory, suffix string) (paths []string) {
	directory := testDirectory + "/" + subdirectory
	names, err := f.getFS(id).List(directory)
	requireNoError(f.t, err)
	for _, name := range slices.Sorted(slices.Values(names)) {
		if strings.HasSuffix(name, suffix) {
			paths = append(paths, directory+"/"+name)
		}
	}
	return paths
}

func (f *fixture) getPackBytes(id uint64) (byteCount int) {
	for _, path := range f.listFiles(id, "chunks/packs", "") {
		info, err := f.getFS(id).Stat(path)
		requireNoError(f.t, err)
		byteCount += int(info.Size())
	}
	return byteCount
}

func (f *fixture) flipBit(id uint64, path string, offset int64) {
	flipFileBit(f.t, f.getFS(id), path, offset)
}

func flipFileBit(t *testing.T, fs vfs.FS, path string, offset int64) {
	file, err := fs.OpenReadWrite(path, vfs.WriteCategoryUnspecified)
	requireNoError(t, err)
	defer file.Close()
	value := make([]byte, 1)
	_, err = file.ReadAt(value, offset)
	requireNoError(t, err)
	value[0] ^= 4
	_, err = file.WriteAt(value, offset)
	requireNoError(t, err)
}

var allRanges = keyspace.RangeSet{keyspace.FullRange}
