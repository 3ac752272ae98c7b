package changejournal

import (
	"fmt"
	"math"
	"testing"

	"github.com/palisade-docs/quire/internal/base/keyspace"
	"github.com/palisade-docs/quire/internal/base/object"
	"github.com/palisade-docs/quire/internal/data/shard/store/storetest"
)

// writeRawBlock appends a record without validation, in a new segment if shouldRotate is set.
func (f *fixture) writeRawBlock(block Block, shouldRotate bool) {
	if shouldRotate {
		_, err := f.journal.log.Rotate()
		f.requireNoError(err)
	}
	block.Ranges = allKeys
	_, err := f.journal.log.Append(new(blockEncoder).encode(block))
	f.requireNoError(err)
}

// writeZeroAfterBlock writes the successor of a block with Through 0 as release 0.5.0 did, with one new and some earlier commits.
func (f *fixture) writeZeroAfterBlock(shouldRotate bool) {
	f.through++
	f.rangesByVersion[f.through] = allKeys
	f.model.Commits = append(f.model.Commits, object.Commit{Version: f.through, Mutations: []object.Mutation{{Key: "a", Descriptor: []byte{1}}}})
	f.writeRawBlock(Block{Through: f.through, Commits: f.model.Commits[len(f.model.Commits)-3:]}, shouldRotate)
}

// requireWholeJournal opens the closed journal at each checkpoint, and compares its replay and reads with the model.
func (f *fixture) requireWholeJournal(checkpoints ...keyspace.Version) {
	f.t.Helper()
	for _, checkpoint := range checkpoints {
		replayed := f.open(checkpoint)
		if _, expected := SplitCommits(f.model.Commits, checkpoint); f.journal.GetThrough() != f.through || !storetest.AreCommitsEqual(replayed, expected) {
			f.t.Errorf("after version %d, replayed %d commits through %d, expected %d through %d", checkpoint, len(replayed), f.journal.GetThrough(), len(expected), f.through)
		}
		if oldest := f.checkRead(keyspace.FullRange, keyspace.InitialVersion, math.MaxInt); oldest != 0 {
			f.t.Errorf("with checkpoint %d the journal starts after version %d, expected all commits", checkpoint, oldest)
		}
		f.requireNoError(f.journal.Close())
	}
}

func TestRetireFilesKeepsTheJournalWhole(t *testing.T) {
	f := newFixture(t, 1, Config{MemoryBytes: 1})
	f.writeBlocks(2)
	f.requireNoError(f.journal.RetireFiles())
	if synced, err := f.journal.Sync(); err != nil || synced != f.through {
		t.Errorf("Sync returned version %d and error %v, expected %d", synced, err, f.through)
	}
	f.requireNoError(f.journal.Close())
	f.requireWholeJournal(keyspace.InitialVersion, f.through)
}

func TestJournalWithInvalidBlocksOfRelease050OpensWhole(t *testing.T) {
	for _, variant := range []struct{ hasZeroAfter, shouldRotate, hasSuccessors bool }{{}, {hasSuccessors: true}, {true, false, false}, {true, true, false}, {true, true, true}} {
		t.Run(fmt.Sprintf("%+v", variant), func(t *testing.T) {
			f := newFixture(t, 1, Config{MemoryBytes: 1})
			f.writeBlocks(3)
			retiredVersion := f.through
			f.writeRawBlock(Block{After: retiredVersion}, true)
			if variant.hasZeroAfter {
				f.writeZeroAfterBlock(variant.shouldRotate)
			}
			if variant.hasSuccessors {
				f.writeRawBlock(Block{After: f.through, Through: f.through + 1}, true)
				f.through++
				f.rangesByVersion[f.through] = allKeys
			}
			f.requireNoError(f.journal.Close())
			f.requireWholeJournal(keyspace.InitialVersion, retiredVersion-5, retiredVersion, f.through)
		})
	}
}

// After a trim, a block with After 0 continues the checkpoint that permitted the trim, and never an empty store.
func TestZeroAfterBlockDoesNotContinueAnEmptyStore(t *testing.T) {
	for _, hasPredecessor := range []bool{true, false} {
		f := newFixture(t, 1, Config{MemoryBytes: 1})
		f.writeBlocks(3)
		checkpoint := f.through
		f.writeRawBlock(Block{After: checkpoint}, true)
		f.writeZeroAfterBlock(!hasPredecessor)
		f.requireNoError(f.journal.log.RemoveSegmentsBefore(getActiveSegment(f.journal.log.ListSegments())))
		f.requireNoError(f.journal.Close())
		for _, storeVersion := range []keyspace.Version{keyspace.InitialVersion, checkpoint} {
			applied := storeVersion
			journal, err := Open(f.config, storeVersion, func(block Block) error {
				if block.After <= applied {
					applied = block.Through
				}
				return nil
			})
			f.requireNoError(err)
			if (applied == f.through) != (storeVersion == checkpoint) {
				t.Errorf("with hasPredecessor %t, a store at version %d reached %d", hasPredecessor, storeVersion, applied)
			}
			f.requireNoError(journal.Close())
		}
	}
}

func TestInvalidBlocksAreNeitherWrittenNorReplayed(t *testing.T) {
	commits := func(versions ...keyspace.Version) (result []object.Commit) {
		for _, version := range versions {
			result = append(result, object.Commit{Version: version, Mutations: []object.Mutation{{Key: "a"}}})
		}
		return result
	}
	for _, block := range []Block{{After: 5, Through: 4}, {After: 5, Through: 7, Commits: commits(5)}, {After: 5, Through: 7, Commits: commits(6, 8)}} {
		f := newFixture(t, 1, Config{})
		f.requireNoError(f.journal.Restart(block.After))
		if _, err := f.journal.writeBlock(block); err == nil || f.journal.Append(block) == nil {
			t.Errorf("block %+v was accepted", block)
		}
		f.writeRawBlock(block, false)
		f.requireNoError(f.journal.Close())
		if replayed := f.open(keyspace.InitialVersion); len(replayed) > 0 || f.journal.GetSegmentDamage() == nil {
			t.Errorf("%d commits of block %+v were replayed, and the damage is %v", len(replayed), block, f.journal.GetSegmentDamage())
		}
		f.requireNoError(f.journal.Close())
	}
}
