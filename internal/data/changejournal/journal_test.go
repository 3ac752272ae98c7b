package changejournal

import (
	"bytes"
	"context"
	"fmt"
	"log/slog"
	"math"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"pgregory.net/rapid"

	"github.com/palisade-docs/quire/internal/base/errcode"
	"github.com/palisade-docs/quire/internal/base/keyspace"
	"github.com/palisade-docs/quire/internal/base/object"
	"github.com/palisade-docs/quire/internal/data/shard/store/storetest"
)

const journalDirectory = "journal"

var allKeys = keyspace.RangeSet{keyspace.FullRange}

// fixture is a journal with a model of everything that was appended to it.
type fixture struct {
	t         rapid.TB
	config    Config
	journal   *Journal
	generator storetest.Generator
	model     storetest.Model
	// rangesByVersion holds the ranges that the journal followed at each version.
	rangesByVersion map[keyspace.Version]keyspace.RangeSet
	ranges          keyspace.RangeSet
	through         keyspace.Version
}

func newFixture(t rapid.TB, seed uint64, config Config) *fixture {
	config.FS, config.Directory, config.Logger = vfs.NewCrashableMem(), journalDirectory, slog.New(slog.DiscardHandler)
	f := &fixture{
		t: t, config: config, generator: storetest.NewGenerator(seed), ranges: allKeys, through: keyspace.InitialVersion,
		rangesByVersion: map[keyspace.Version]keyspace.RangeSet{},
	}
	f.open(0)
	f.requireNoError(f.journal.Restart(f.through))
	return f
}

func (f *fixture) requireNoError(err error) {
	f.t.Helper()
	if err != nil {
		f.t.Fatal(err)
	}
}

// open returns the replayed commits above replayAfter.
func (f *fixture) open(replayAfter keyspace.Version) (replayed []object.Commit) {
	var err error
	f.journal, err = Open(f.config, replayAfter, func(block Block) error {
		_, commits := SplitCommits(block.Commits, replayAfter)
		replayed = append(replayed, commits...)
		return nil
	})
	f.requireNoError(err)
	f.requireNoError(f.journal.IndexOlderSegments(context.Background()))
	return replayed
}

func (f *fixture) appendVersions(versionCount int) {
	block := Block{After: f.through, Ranges: f.ranges}
	for range versionCount {
		f.through++
		f.rangesByVersion[f.through] = f.ranges
		if commit := storetest.RestrictCommit(f.generator.DrawCommit(f.through), f.ranges); len(commit.Mutations) > 0 && f.generator.IntN(4) > 0 {
			if f.generator.IntN(50) == 0 {
				commit.Mutations[0].Descriptor = bytes.Repeat([]byte{1}, blockBytes)
			}
			block.Commits = append(block.Commits, commit)
		}
	}
	block.Through = f.through
	f.model.Commits = append(f.model.Commits, block.Commits...)
	f.requireNoError(f.journal.Append(block))
}

// getCoverage returns the version after which the journal has followed all of keyRange.
func (f *fixture) getCoverage(keyRange keyspace.Range) keyspace.Version {
	version := f.through
	for version > keyspace.InitialVersion && f.rangesByVersion[version].Covers(keyRange) {
		version--
	}
	return version
}

// checkRead reads from after to the end, and returns the version that a truncation names, or 0.
func (f *fixture) checkRead(keyRange keyspace.Range, after keyspace.Version, maxBytes int) (oldest keyspace.Version) {
	for after < f.through {
		page, err := f.journal.Read(keyspace.RangeSet{keyRange}, after, maxBytes)
		if errcode.Has(err, errcode.JournalTruncated) {
			return errcode.From(err).OldestVersion
		}
		f.requireNoError(err)
		if after < f.getCoverage(keyRange) || page.Through <= after || !storetest.AreCommitsEqual(page.Commits, f.model.GetChanges(keyRange, after, page.Through)) {
			f.t.Fatalf("Read(%v, %d) returned %d commits through %d, which differs from the model", keyRange, after, len(page.Commits), page.Through)
		}
		after = page.Through
	}
	return 0
}

func TestJournalMatchesModel(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		f := newFixture(t, rapid.Uint64().Draw(t, "seed"), Config{MaxBytes: 1 << 20, MemoryBytes: rapid.SampledFrom([]int{1, 5000, 0}).Draw(t, "memoryBytes")})
		defer func() { _ = f.journal.Close() }()
		g, floor, synced, checkpoint := f.generator, keyspace.InitialVersion, f.through, f.through
		for _, action := range rapid.SliceOfN(rapid.IntRange(0, 5), 10, 40).Draw(t, "actions") {
			switch action {
			case 0:
				f.ranges = keyspace.NewRangeSet(g.DrawRange(), g.DrawRange())
			case 1:
				f.requireNoError(f.journal.Flush())
			case 2:
				var err error
				synced, err = f.journal.Sync()
				f.requireNoError(err)
			case 3:
				floor, checkpoint = g.DrawVersion(floor, f.through), g.DrawVersion(checkpoint, synced)
				f.requireNoError(f.journal.Trim(floor, checkpoint))
			case 4:
				f.config.FS = f.config.FS.(*vfs.MemFS).CrashClone(vfs.CrashCloneCfg{})
				f.requireNoError(f.journal.Close())
				replayed := f.open(checkpoint)
				if f.through = f.journal.GetThrough(); f.through == 0 {
					f.through = checkpoint
					f.requireNoError(f.journal.Restart(checkpoint))
				}
				f.model.Commits, _ = SplitCommits(f.model.Commits, f.through)
				if _, expected := SplitCommits(f.model.Commits, checkpoint); f.through < synced || !storetest.AreCommitsEqual(replayed, expected) {
					t.Fatalf("replayed %d commits through %d, expected %d through at least %d", len(replayed), f.through, len(expected), synced)
				}
				floor = min(floor, f.through)
			}
			f.appendVersions(1 + g.IntN(20))
			keyRange, after := g.DrawRange(), 1+g.Uint64N(f.through-1)
			if !f.ranges.Covers(keyRange) {
				if _, err := f.journal.Read(keyspace.RangeSet{keyRange}, after, 1); !errcode.Has(err, errcode.Unavailable) {
					t.Fatalf("Read of the unfollowed range %v returned error %v", keyRange, err)
				}
			} else if oldest := f.checkRead(keyRange, after, 1<<g.IntN(22)); oldest != 0 {
				if oldest <= after || oldest > max(floor, f.getCoverage(keyRange)) || f.checkRead(keyRange, oldest, math.MaxInt) != 0 {
					t.Fatalf("Read after %d is truncated at %d; floor is %d and coverage %d", after, oldest, floor, f.getCoverage(keyRange))
				}
			}
		}
	})
}

func TestAppendAndReadDuringFlush(t *testing.T) {
	f := newFixture(t, 1, Config{MemoryBytes: 2000})
	stop, stopped := make(chan struct{}), make(chan error)
	go func() {
		var err error
		for isRunning := true; isRunning && err == nil; err = f.journal.Flush() {
			select {
			case <-stop:
				isRunning = false
			default:
			}
		}
		stopped <- err
	}()
	for range 500 {
		f.appendVersions(2)
		f.checkRead(keyspace.FullRange, max(f.through, 11)-10, math.MaxInt)
	}
	close(stop)
	f.requireNoError(<-stopped)
	if pendingBytes := f.journal.GetPendingBytes(); pendingBytes != 0 {
		t.Errorf("%d bytes are pending after the last flush", pendingBytes)
	}
	f.requireNoError(f.journal.Close())
	if !storetest.AreCommitsEqual(f.open(0), f.model.Commits) {
		t.Error("the replayed commits differ from the appended ones")
	}
	f.requireNoError(f.journal.Close())
}

func (f *fixture) writeBlocks(blockCount int) {
	for range blockCount {
		f.appendVersions(20)
		f.requireNoError(f.journal.Flush())
	}
}

func TestByteCapStopsAtTheCheckpoint(t *testing.T) {
	f := newFixture(t, 1, Config{MaxBytes: 32 << 10, MemoryBytes: 1})
	defer f.journal.Close()
	f.writeBlocks(150)
	f.requireNoError(f.journal.Trim(0, 500))
	if oldest := f.checkRead(keyspace.FullRange, 1, math.MaxInt); oldest == 0 || oldest > 500 {
		t.Errorf("the journal starts after version %d, expected it to start at or before checkpoint 500", oldest)
	}
	f.requireNoError(f.journal.Trim(0, f.through))
	var byteCount int64
	for _, segment := range f.journal.log.ListSegments() {
		byteCount += segment.Bytes
	}
	if byteCount > f.config.MaxBytes || byteCount < f.config.MaxBytes/2 {
		t.Errorf("the journal has %d bytes, expected just under %d", byteCount, f.config.MaxBytes)
	}
}

func TestDamagedBlockTruncatesTheJournal(t *testing.T) {
	f := newFixture(t, 1, Config{MemoryBytes: 1})
	defer f.journal.Close()
	f.writeBlocks(20)
	f.requireNoError(storetest.CorruptLargestFile(f.config.FS, journalDirectory))
	oldest := f.checkRead(keyspace.FullRange, 1, math.MaxInt)
	if oldest == 0 || f.journal.GetDamageCount() != 1 || f.checkRead(keyspace.FullRange, oldest, math.MaxInt) != 0 {
		t.Errorf("the journal starts after version %d with %d damaged blocks, expected it to start after the one damaged block", oldest, f.journal.GetDamageCount())
	}
}

func TestRecentCommitsAreNotCopied(t *testing.T) {
	f := newFixture(t, 1, Config{})
	defer f.journal.Close()
	f.writeBlocks(5)
	ranges := keyspace.RangeSet{keyspace.FullRange}
	if allocationCount := testing.AllocsPerRun(10, func() { _, _ = f.journal.Read(ranges, 1, math.MaxInt) }); allocationCount > 0 {
		t.Errorf("Read made %v allocations, expected none", allocationCount)
	}
}

func FuzzDecodeBlock(f *testing.F) {
	for _, size := range []int{1, 500} {
		commit := object.Commit{Version: 3, Mutations: []object.Mutation{{Key: "a", Descriptor: make([]byte, size)}}}
		header, body := new(blockEncoder).encode(Block{After: 1, Through: 4, Ranges: allKeys, Commits: []object.Commit{commit}})
		f.Add(append(header, body...))
	}
	f.Fuzz(func(t *testing.T, record []byte) {
		_, body, _ := decodeHeader(record)
		if commits, err := decodeBody(body); err == nil {
			if decoded, err := DecodeCommits(AppendCommits(nil, commits)); err != nil || !storetest.AreCommitsEqual(decoded, commits) {
				t.Errorf("round trip of %+v returned %+v; error: %v", commits, decoded, err)
			}
		}
	})
}

// newFolderBlock returns folder transactions: six moves with random names and hashes, and a
// manifest that lists names.
func newFolderBlock() Block {
	const commitCount = 128
	g := storetest.NewGenerator(1)
	block := Block{Through: commitCount, Ranges: allKeys}
	for version := range uint64(commitCount) {
		commit := object.Commit{Version: version + 1}
		var manifest []byte
		for len(manifest) < 512 {
			manifest = fmt.Appendf(manifest, "report-%08x.txt\n", g.Uint32())
		}
		for side, folder := range []int{g.IntN(20_000), 20_000 + g.IntN(20_000)} {
			for range 6 {
				mutation := object.Mutation{Key: fmt.Sprintf("tenant-17/projects/folder-%06d/report-%08x.txt", folder, g.Uint32())}
				if side == 1 {
					descriptor := object.Descriptor{Size: 2048, ContentType: "text/plain", SHA256: object.HashBundle([]byte(mutation.Key))}
					descriptor.Chunks = []object.ChunkRef{{GroupID: 1, ID: object.ChunkID{LeaseEpoch: 100, Sequence: g.Uint64()}, Size: 2048, Checksum: g.Uint32()}}
					mutation.Descriptor = descriptor.Append(nil)
				}
				commit.Mutations = append(commit.Mutations, mutation)
			}
		}
		commit.Mutations = append(commit.Mutations, object.Mutation{Key: "tenant-17/projects/manifest", Descriptor: manifest})
		block.Commits = append(block.Commits, commit)
	}
	return block
}

func BenchmarkEncodeBlock(b *testing.B) {
	block := newFolderBlock()
	commitCount := float64(len(block.Commits))
	var encoder blockEncoder
	var body []byte
	for b.Loop() {
		_, body = encoder.encode(block)
	}
	b.ReportMetric(float64(b.Elapsed().Nanoseconds())/float64(b.N)/commitCount, "ns/commit")
	b.ReportMetric(float64(len(encoder.plain))/commitCount, "plain-B/commit")
	b.ReportMetric(float64(len(body))/commitCount, "compressed-B/commit")
	b.ReportMetric(float64(len(encoder.filter))/commitCount, "filter-B/commit")
}

func decodeBody(body []byte, batches ...loadedBatch) ([]object.Commit, error) {
	return decodeBodyWithLimit(body, batches, math.MaxInt)
}
