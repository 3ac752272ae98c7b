package storetest

import (
	"bytes"
	"errors"
	"fmt"
	"log/slog"
	"math"
	"slices"
	"strings"
	"sync/atomic"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"golang.org/x/sync/errgroup"
	"pgregory.net/rapid"

	"github.com/palisade-docs/quire/internal/base/keyspace"
	"github.com/palisade-docs/quire/internal/base/object"
	"github.com/palisade-docs/quire/internal/data/shard/store"
	"github.com/palisade-docs/quire/internal/data/shard/versionmap"
)

const storeDirectory = "store"

// Run checks the store that open returns against the invariants of package store.
func Run(t *testing.T, open store.OpenFunc) {
	t.Run("RandomHistory", func(t *testing.T) {
		rapid.Check(t, func(history *rapid.T) { checkRandomHistory(t, history, open) })
	})
	t.Run("ConcurrentReads", func(t *testing.T) { checkConcurrentReads(t, open) })
	t.Run("EstimateRange", func(t *testing.T) { checkEstimateRange(t, open) })
	t.Run("CorruptionAndReset", func(t *testing.T) { checkCorruptionAndReset(t, open) })
}

func newConfig(t rapid.TB, fs vfs.FS) store.Config {
	return store.Config{
		FS: fs, Directory: storeDirectory, Logger: slog.New(slog.DiscardHandler),
		OnCorruption: func(error) {}, OnFatal: func(err error) { t.Errorf("fatal store error: %v", err) },
	}
}

func requireNoError(t rapid.TB, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

func openStore(t rapid.TB, open store.OpenFunc, fs vfs.FS) store.Store {
	opened, err := open(newConfig(t, fs))
	requireNoError(t, err)
	return opened
}

func writeCheckpoint(t *testing.T, target store.Store, metadata []byte) error {
	wait, err := target.BeginCheckpoint(metadata)
	if err != nil {
		return err
	}
	return wait(t.Context())
}

func reclaimAll(target store.Store, applied keyspace.Version) (err error) {
	for hasMore := true; hasMore && err == nil; {
		hasMore, err = target.Reclaim(applied)
	}
	return err
}

// CloneEntry returns a copy of entry that a store.Visitor may retain.
func CloneEntry(entry object.Entry) object.Entry {
	return object.Entry{Key: strings.Clone(entry.Key), Version: entry.Version, Descriptor: bytes.Clone(entry.Descriptor)}
}

func scanAll(source store.Reader, version keyspace.Version, keyRange keyspace.Range) (entries []object.Entry, err error) {
	err = source.Scan(version, keyRange, func(entry object.Entry) string {
		entries = append(entries, CloneEntry(entry))
		return ""
	})
	return entries, err
}

// checkConcurrentReads scans recent versions during applies and reclamation.
func checkConcurrentReads(t *testing.T, open store.OpenFunc) {
	const lastVersion, retainedCount = 600, 200
	subject := openStore(t, open, vfs.NewMem())
	defer subject.Close()
	var model Model
	generator := NewGenerator(1)
	for version := keyspace.InitialVersion + 1; version <= lastVersion; version++ {
		model.Commits = append(model.Commits, generator.DrawCommit(version))
	}
	var applied, floor atomic.Uint64
	applied.Store(keyspace.InitialVersion)
	tasks, ctx := errgroup.WithContext(t.Context())
	// The writer advances one commit per finished read, so the reads cover the whole history.
	finishedReads := make(chan struct{}, 4)
	tasks.Go(func() error {
		for _, commit := range model.Commits {
			select {
			case <-finishedReads:
			case <-ctx.Done():
				return nil
			}
			floor.Store(max(commit.Version, retainedCount) - retainedCount)
			if err := errors.Join(subject.Apply([]object.Commit{commit}), subject.RaiseFloors(versionmap.New(floor.Load()))); err != nil {
				return err
			}
			applied.Store(commit.Version)
		}
		return nil
	})
	for seed := range uint64(3) {
		tasks.Go(func() error {
			for generator := NewGenerator(seed); applied.Load() < lastVersion && ctx.Err() == nil; {
				newest, keyRange := applied.Load(), generator.DrawRange()
				version := generator.DrawVersion(max(newest, 20)-19, newest)
				entries, err := scanAll(subject, version, keyRange)
				if seed == 0 {
					err = errors.Join(err, reclaimAll(subject, newest))
				}
				if err != nil {
					return err
				}
				if version >= floor.Load() && !AreEntriesEqual(entries, model.List(version, keyRange)) {
					return fmt.Errorf("scan of %v at version %d differs from the model", keyRange, version)
				}
				select {
				case finishedReads <- struct{}{}:
				default:
				}
			}
			return nil
		})
	}
	requireNoError(t, tasks.Wait())
}

// fillStore writes keyCount keys with random descriptors of 100 bytes, in one commit.
func fillStore(t *testing.T, target store.Store, keyCount int) []object.Mutation {
	generator := NewGenerator(1)
	mutations := make([]object.Mutation, keyCount)
	for index := range mutations {
		mutations[index] = object.Mutation{Key: fmt.Sprintf("tenant/folder/%06d", index), Descriptor: make([]byte, 100)}
		for offset := range mutations[index].Descriptor {
			mutations[index].Descriptor[offset] = byte(generator.Uint32())
		}
	}
	requireNoError(t, target.Apply([]object.Commit{{Version: 2, Mutations: mutations}}))
	requireNoError(t, writeCheckpoint(t, target, []byte("metadata")))
	return mutations
}

func checkEstimateRange(t *testing.T, open store.OpenFunc) {
	subject := openStore(t, open, vfs.NewMem())
	defer subject.Close()
	mutations := fillStore(t, subject, 50_000)
	for _, keyCount := range []int{0, 1, 1000, 40_000} {
		const firstIndex = 5000
		keyRange := keyspace.Range{Start: mutations[firstIndex].Key, End: mutations[firstIndex+keyCount].Key}
		if keyCount == 0 {
			keyRange = keyspace.NewPrefixRange("other/")
		}
		byteCount, splitKey, err := subject.EstimateRange(keyRange)
		requireNoError(t, err)
		splitIndex := slices.IndexFunc(mutations, func(mutation object.Mutation) bool { return mutation.Key >= splitKey }) - firstIndex
		if keyCount <= 1 {
			if splitKey != "" {
				t.Errorf("range of %d keys has split key %q", keyCount, splitKey)
			}
		} else if splitIndex < keyCount/4 || splitIndex > 3*keyCount/4 || byteCount < uint64(50*keyCount) || byteCount > uint64(300*keyCount) {
			t.Errorf("range of %d keys has %d bytes and splits at index %d", keyCount, byteCount, splitIndex)
		}
	}
}

// checkCorruptionAndReset flips one bit in the middle of the largest file.
func checkCorruptionAndReset(t *testing.T, open store.OpenFunc) {
	fs := vfs.NewCrashableMem()
	subject := openStore(t, open, fs)
	fillStore(t, subject, 5000)
	requireNoError(t, subject.Close())
	requireNoError(t, CorruptLargestFile(fs, storeDirectory))
	subject, err := open(newConfig(t, fs))
	if errors.Is(err, store.ErrCorrupt) {
		return
	}
	requireNoError(t, err)
	if _, err := scanAll(subject, 2, keyspace.FullRange); !errors.Is(err, store.ErrCorrupt) {
		t.Errorf("scan of a damaged store returned error %v, expected ErrCorrupt", err)
	}
	requireNoError(t, subject.RaiseFloors(versionmap.New(2)))
	requireNoError(t, subject.Reset())
	recovered := openStore(t, open, fs.CrashClone(vfs.CrashCloneCfg{}))
	for _, emptied := range []store.Store{subject, recovered} {
		entries, _, err := emptied.Export(keyspace.FullRange, 2, store.Cursor{}, math.MaxInt)
		metadata, metadataErr := emptied.ReadMetadata()
		if len(entries) > 0 || metadata != nil || !emptied.GetFloors().Equal(versionmap.Map{}) {
			t.Errorf("a reset store has %d entries, metadata %q and floors %v", len(entries), metadata, emptied.GetFloors())
		}
		requireNoError(t, errors.Join(err, metadataErr, emptied.Close()))
	}
}

// CorruptLargestFile flips one bit in the middle of the largest file in directory.
func CorruptLargestFile(fs vfs.FS, directory string) error {
	names, err := fs.List(directory)
	if err != nil {
		return err
	}
	path, size := "", int64(0)
	for _, name := range names {
		if info, err := fs.Stat(fs.PathJoin(directory, name)); err == nil && info.Size() > size {
			path, size = fs.PathJoin(directory, name), info.Size()
		}
	}
	file, err := fs.OpenReadWrite(path, vfs.WriteCategoryUnspecified)
	if err != nil {
		return err
	}
	value := make([]byte, 1)
	_, readErr := file.ReadAt(value, size/2)
	value[0] ^= 1
	_, writeErr := file.WriteAt(value, size/2)
	return errors.Join(readErr, writeErr, file.Sync(), file.Close())
}
