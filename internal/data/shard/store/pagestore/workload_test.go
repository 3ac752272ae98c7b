package pagestore

import (
	"log/slog"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/palisade-docs/quire/internal/base/keyspace"
	"github.com/palisade-docs/quire/internal/base/object"
	"github.com/palisade-docs/quire/internal/data/shard/store"
	"github.com/palisade-docs/quire/internal/tools/workload/distribution"
	"github.com/palisade-docs/quire/internal/tools/workload/namespace"
)

const (
	movedFileCount = 6
	manifestKey    = "~manifest.json"
)

func requireNoError(t testing.TB, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

func openStore(t testing.TB, open store.OpenFunc, fs vfs.FS, directory string) store.Store {
	opened, err := open(store.Config{
		FS: fs, Directory: directory, Logger: slog.New(slog.DiscardHandler),
		OnCorruption: func(error) {}, OnFatal: func(err error) { t.Errorf("fatal store error: %v", err) },
	})
	requireNoError(t, err)
	return opened
}

func writeCheckpoint(t testing.TB, target store.Store, metadata []byte) {
	wait, err := target.BeginCheckpoint(metadata)
	requireNoError(t, err)
	requireNoError(t, wait(t.Context()))
}

func reclaimAll(t testing.TB, target store.Store, applied keyspace.Version) {
	for hasMore, err := true, error(nil); hasMore; requireNoError(t, err) {
		hasMore, err = target.Reclaim(applied)
	}
}

type folder struct {
	prefix string
	files  []object.Mutation
}

// folderWorkload generates the commits of the standard benchmark.
type folderWorkload struct {
	namespace *namespace.Namespace
	random    *rand.Rand
	// folders are in random order, and cumulativeWeights gives them a Zipf distribution.
	folders           []*folder
	cumulativeWeights []float64
	// depleted lists the folders that have lost files.
	depleted []*folder
	version  keyspace.Version
}

// newFolderWorkload passes the commits that load objectCount objects to apply.
func newFolderWorkload(t testing.TB, objectCount int, apply func([]object.Commit) error) *folderWorkload {
	generated, err := namespace.New(namespace.Parameters{
		FormatVersion: namespace.FormatVersion, ObjectCount: objectCount, Seed: 1,
		ObjectBytes: namespace.DefaultObjectBytes, ManifestBytes: namespace.DefaultManifestBytes,
	})
	requireNoError(t, err)
	w := &folderWorkload{namespace: generated, random: rand.New(rand.NewPCG(1, 2)), version: keyspace.InitialVersion}
	for index := range generated.GetFolderCount() {
		loaded := &folder{prefix: generated.GetFolderPrefix(index)}
		mutations := []object.Mutation{w.newManifest(loaded)}
		for file, end := generated.GetLoadedFiles(index); file < end; file++ {
			name := string(generated.AppendFileName(nil, file))
			chunk := object.ChunkRef{GroupID: 1, ID: object.ChunkID{LeaseEpoch: 1000, Sequence: w.random.Uint64()}, Size: 2048, Checksum: w.random.Uint32()}
			descriptor := w.encodeDescriptor(object.Descriptor{Size: 2048, Chunks: []object.ChunkRef{chunk}})
			loaded.files = append(loaded.files, object.Mutation{Key: name, Descriptor: descriptor})
			mutations = append(mutations, object.Mutation{Key: loaded.prefix + name, Descriptor: descriptor})
		}
		requireNoError(t, apply([]object.Commit{w.newCommit(mutations)}))
		if len(loaded.files) >= 2*movedFileCount {
			w.folders = append(w.folders, loaded)
		}
	}
	w.random.Shuffle(len(w.folders), func(a, b int) { w.folders[a], w.folders[b] = w.folders[b], w.folders[a] })
	weights, sum := distribution.GetZipfWeights(len(w.folders), 0.8), 0.0
	for _, weight := range weights {
		// The benchmark caps the rate of a folder at about this weight.
		sum += min(weight, weights[len(weights)/50])
		w.cumulativeWeights = append(w.cumulativeWeights, sum)
	}
	return w
}

func (w *folderWorkload) encodeDescriptor(descriptor object.Descriptor) []byte {
	for index := range descriptor.SHA256 {
		descriptor.SHA256[index] = byte(w.random.Uint32())
	}
	descriptor.ContentType = "text/plain"
	return descriptor.Append(nil)
}

func (w *folderWorkload) newManifest(owner *folder) object.Mutation {
	sequence := distribution.Sequence(w.random.Uint64())
	body := w.namespace.Vocabulary.AppendText(nil, namespace.DefaultManifestBytes, &sequence)
	return object.Mutation{Key: owner.prefix + manifestKey, Descriptor: w.encodeDescriptor(object.Descriptor{Size: uint64(len(body)), Inline: body})}
}

// newCommit passes mutations through a bundle, which gives them the memory layout of a replica's.
func (w *folderWorkload) newCommit(mutations []object.Mutation) object.Commit {
	slices.SortFunc(mutations, func(a, b object.Mutation) int { return strings.Compare(a.Key, b.Key) })
	mutations, _, _ = object.DecodeBundle(mutations[:0], object.AppendBundle(nil, mutations, nil))
	w.version++
	return object.Commit{Version: w.version, Mutations: mutations}
}

func (w *folderWorkload) drawFolder() *folder {
	index, _ := slices.BinarySearch(w.cumulativeWeights, w.random.Float64()*w.cumulativeWeights[len(w.folders)-1])
	return w.folders[index]
}

// drawMove returns a folder transaction. It refills a folder that an earlier one has depleted.
func (w *folderWorkload) drawMove() object.Commit {
	source, destination := w.drawFolder(), w.drawFolder()
	if len(w.depleted) > len(w.folders)/8 {
		destination, w.depleted = w.depleted[0], w.depleted[1:]
	}
	for source == destination || len(source.files) < movedFileCount {
		source = w.drawFolder()
	}
	w.depleted = append(w.depleted, source)
	mutations := append(make([]object.Mutation, 0, 2*movedFileCount+1), w.newManifest(source))
	for range movedFileCount {
		index := w.random.IntN(len(source.files))
		file := source.files[index]
		source.files, destination.files = slices.Delete(source.files, index, index+1), append(destination.files, file)
		mutations = append(mutations, object.Mutation{Key: source.prefix + file.Key}, object.Mutation{Key: destination.prefix + file.Key, Descriptor: file.Descriptor})
	}
	return w.newCommit(mutations)
}

func (w *folderWorkload) drawMoves(count int) []object.Commit {
	commits := make([]object.Commit, count)
	for index := range commits {
		commits[index] = w.drawMove()
	}
	return commits
}
