package builder_test

import (
	"bytes"
	"errors"
	"fmt"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"github.com/palisade-docs/quire"
	"github.com/palisade-docs/quire/internal/node"
	"github.com/palisade-docs/quire/internal/testing/testcluster"
)

func TestMoveAndCopyInsidePartitionTokenizeNothing(t *testing.T) {
	runClusterTest(t, testcluster.Options{}, func(f *fixture) {
		f.populate()
		deleted, err := f.client.Get(f.t.Context(), "acme/b/note00003.txt")
		f.requireNoError(err)
		f.commit(func(tx *quire.Tx) { tx.MovePrefix("acme/a/", "acme/moved/") })
		f.commit(func(tx *quire.Tx) { tx.CopyPrefix("acme/moved/", "bolt/copied/") })
		f.commit(func(tx *quire.Tx) { tx.Delete(deleted.Key) })
		time.Sleep(3 * time.Second)
		f.commit(func(tx *quire.Tx) { tx.Put("acme/restored", deleted.Body, quire.WithContentType(deleted.ContentType)) })
		time.Sleep(2 * time.Minute)
		f.commit(func(tx *quire.Tx) { tx.MovePrefix("acme/", "chip/") })
		f.expectRecovery(0, "rebuild", 30)

		f.commit(func(tx *quire.Tx) { tx.MovePrefix("bolt/", "yarn/") })
		f.expectRecovery(2, "rebuild", 45)
	})
}

func TestEveryPartitionCoversCommitPromptly(t *testing.T) {
	runClusterTest(t, testcluster.Options{}, func(f *fixture) {
		f.populate()
		for _, idleTime := range []time.Duration{10 * time.Second, 0, 0, 70 * time.Millisecond} {
			time.Sleep(idleTime)
			version := f.putNotes("acme/new/", 1)
			_, _, err := f.searchAll(quire.MatchText("alpha"), quire.WithMinVersion(version), quire.WithMaxWait(100*time.Millisecond))
			f.requireNoError(err)
		}
		for _, status := range f.getStatus() {
			for _, generation := range []*quire.GenerationStatus{status.Path, status.Text} {
				if len(generation.Stamp) == 0 || generation.Stamp[0].Node != status.Builder || generation.Stamp[0].Through != generation.Through || generation.LagMs != 0 {
					f.t.Errorf("partition %d has generation %+v", status.ID, generation)
				}
			}
		}
		if pins := f.getPins(); len(pins) > 0 {
			f.t.Errorf("pins remain after the initial scans: %v", pins)
		}
	})
}

func TestLargeBodyIsStreamed(t *testing.T) {
	runClusterTest(t, testcluster.Options{}, func(f *fixture) {
		body := append(bytes.Repeat([]byte("alpha beta\n"), 450_000), "omega"...)
		result, err := f.client.PutStream(f.t.Context(), "acme/large", bytes.NewReader(body), quire.WithContentType("text/plain"))
		f.requireNoError(err)
		hits, _, err := f.searchAll(quire.MatchText(`"beta omega"`), quire.WithMinVersion(result.Version))
		if err != nil || len(hits) != 1 {
			f.t.Fatalf("the end of the body has hits %v, error %v", hits, err)
		}
	})
}

func TestTextThatQuotesMailHasNoSizeLimit(t *testing.T) {
	runClusterTest(t, testcluster.Options{}, func(f *fixture) {
		const message = "request\nFrom: a\nTo: b\nMIME-Version: 1.0\n\n"
		body := append(append([]byte(message), bytes.Repeat(append(bytes.Repeat([]byte(" "), 1020), "beta\n"...), 65<<10)...), "omega"...)
		result, err := f.client.PutStream(f.t.Context(), "acme/large", bytes.NewReader(body), quire.WithContentType("text/plain"))
		f.requireNoError(err)
		hits, _, err := f.searchAll(quire.MatchText(`"beta omega"`), quire.WithMinVersion(result.Version))
		if err != nil || len(hits) != 1 {
			f.t.Fatalf("the end of the body has hits %v, error %v", hits, err)
		}
	})
}

func TestDeadDocumentsLeaveTheDisk(t *testing.T) {
	runClusterTest(t, testcluster.Options{}, func(f *fixture) {
		f.waitForStandbys(f.putNotes("acme/", 2000))
		f.checkIndexes()
		f.waitUntil("the segment is persisted", func() bool { return f.getStatus()[0].DiskBytes > 100_000 })
		f.commit(func(tx *quire.Tx) { tx.DeletePrefix("acme/") })
		f.waitUntil("no segment remains", func() bool { return len(f.listIndexFiles(0, ".segment")) == 0 })
		f.putNotes("acme/", 5)
		f.checkIndexes()
	})
}

// injectErrors returns options under which the file operations that shouldFail selects fail.
func injectErrors(shouldFail func(errorfs.Op) bool) testcluster.Options {
	return testcluster.Options{ConfigureNode: func(_ int, config *node.Config) {
		config.FS = errorfs.Wrap(config.FS, errorfs.InjectorFunc(func(operation errorfs.Op) error {
			if shouldFail(operation) {
				return errorfs.ErrInjected
			}
			return nil
		}))
	}}
}

func TestUnwritableIndexDirectoryStopsNothing(t *testing.T) {
	var isFailing atomic.Bool
	options := injectErrors(func(operation errorfs.Op) bool {
		return isFailing.Load() && strings.HasPrefix(operation.Path, indexPath)
	})
	runClusterTest(t, options, func(f *fixture) {
		f.waitForStandbys(f.populate())
		isFailing.Store(true)
		version := f.putNotes("acme/new/", 5)
		time.Sleep(time.Minute)
		isFailing.Store(false)
		f.waitForStandbys(version)
		f.checkIndexes()
	})
}

// TestUnreadableBodyHoldsTextCoverage damages every copy of one body.
func TestUnreadableBodyHoldsTextCoverage(t *testing.T) {
	runClusterTest(t, testcluster.Options{}, func(f *fixture) {
		f.populate()
		marker := strings.Repeat("unreadable ", 20)
		f.commit(func(tx *quire.Tx) { tx.Put("acme/lost", []byte(marker), quire.WithContentType("text/plain")) })
		time.Sleep(2 * time.Second)
		for nodeIndex := range f.GetNodeCount() {
			f.damageOccurrences(f.GetFS(nodeIndex), testcluster.DataDirectory+"/blob", marker)
		}
		f.requireNoError(f.client.DropIndexes(f.t.Context()))
		version := f.putNotes("acme/new/", 3)
		_, _, err := f.searchAll(quire.MatchPrefix(""), quire.WithMinVersion(version), quire.WithMaxWait(time.Second))
		f.requireNoError(err)
		if hits, _, err := f.searchAll(quire.MatchText("alpha"), quire.WithMaxWait(30*time.Second)); !errors.Is(err, quire.ErrIndexUnavailable) {
			f.t.Fatalf("a text search without one body returned %d hits, error %v", len(hits), err)
		}
		if status := f.getStatus()[0]; status.State != "rebuilding" || status.Progress.DoneCount+1 != status.Progress.TotalCount {
			f.t.Errorf("the partition has state %s and progress %+v", status.State, status.Progress)
		}

		// The bodies that were tokenized survive a power loss during the recovery.
		f.CutPower(0)
		f.Restart(0)
		version = f.commit(func(tx *quire.Tx) { tx.Delete("acme/lost") })
		f.expectRecovery(0, "journal", 0)
		if text := f.getStatus()[0].Text; text.From < version {
			f.t.Errorf("text covers versions from %d, but the body was bound until %d", text.From, version)
		}
	})
}

// damageOccurrences overwrites the first byte of each occurrence of marker in the files under path.
func (f *fixture) damageOccurrences(fs vfs.FS, path, marker string) {
	info, err := fs.Stat(path)
	f.requireNoError(err)
	if info.IsDir() {
		names, err := fs.List(path)
		f.requireNoError(err)
		for _, name := range names {
			f.damageOccurrences(fs, fs.PathJoin(path, name), marker)
		}
		return
	}
	file, err := fs.OpenReadWrite(path, vfs.WriteCategoryUnspecified)
	f.requireNoError(err)
	defer file.Close()
	content := make([]byte, info.Size())
	_, _ = file.ReadAt(content, 0)
	if offset := bytes.Index(content, []byte(marker)); offset >= 0 {
		_, err = file.WriteAt([]byte("X"), int64(offset))
		f.requireNoError(err)
	}
}

func TestRandomHistoryUnderFaults(t *testing.T) {
	for seed := range uint64(3) {
		t.Run(fmt.Sprint("seed", seed), func(t *testing.T) {
			runClusterTest(t, testcluster.Options{Seed: seed}, func(f *fixture) {
				for range 12 {
					for range 10 {
						f.commitRandomChange()
						time.Sleep(time.Duration(f.random.IntN(800)) * time.Millisecond)
					}
					f.injectRandomFault()
					f.commitRandomChange()
					f.checkIndexes()
				}
			})
		})
	}
}

func (f *fixture) commitRandomChange() {
	choosePrefix := func() string { return fmt.Sprintf("%sd%d/", tenants[f.random.IntN(len(tenants))], f.random.IntN(3)) }
	source, destination := choosePrefix(), choosePrefix()
	listing, err := f.client.List(f.t.Context(), source)
	f.requireNoError(err)
	switch choice := f.random.IntN(5); {
	case choice < 2 || source == destination || len(listing.Entries) == 0:
		f.putNotes(source, 1+f.random.IntN(8))
	case choice == 2:
		f.commit(func(tx *quire.Tx) { tx.MovePrefix(source, destination, quire.Overwrite()) })
	case choice == 3:
		f.commit(func(tx *quire.Tx) { tx.CopyPrefix(source, destination, quire.Overwrite()) })
	default:
		f.commit(func(tx *quire.Tx) { tx.DeletePrefix(source) })
	}
}

func (f *fixture) injectRandomFault() {
	nodeIndex := f.random.IntN(f.GetNodeCount())
	switch f.random.IntN(6) {
	case 0:
		f.requireNoError(f.client.DropIndexes(f.t.Context()))
	case 1:
		f.requireNoError(f.client.RebuildIndexes(f.t.Context()))
	case 2:
		f.requireNoError(f.GetFS(nodeIndex).RemoveAll(indexPath))
	case 3:
		f.CutPower(0, 1, 2)
		for nodeIndex := range f.GetNodeCount() {
			f.Restart(nodeIndex)
		}
	default:
		f.CutPowerPartially(nodeIndex)
		for range 3 {
			time.Sleep(time.Duration(f.random.Int64N(int64(journalRetention))))
			f.commitRandomChange()
		}
		f.Restart(nodeIndex)
	}
	f.WaitUntilHealthy(waitTimeout)
}
