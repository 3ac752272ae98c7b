package builder_test

import (
	"errors"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"os"
	"path/filepath"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"github.com/palisade-docs/quire"
	"github.com/palisade-docs/quire/internal/base/keyspace"
	"github.com/palisade-docs/quire/internal/index/extraction/extractiontest"
	"github.com/palisade-docs/quire/internal/node"
	"github.com/palisade-docs/quire/internal/testing/testcluster"
)

// All keys of these tests lie in the partition that node 0 builds.

var longText = []byte("budget" + strings.Repeat(" ", 1<<20))

func (f *fixture) expectBudgetCount(scope string, minVersion quire.Version, expectedCount int) {
	f.t.Helper()
	lines, _, err := f.searchAll(quire.MatchText("budget"), quire.InScope(scope), quire.WithMinVersion(minVersion), quire.WithMaxWait(waitTimeout))
	if err != nil || len(lines) != expectedCount {
		f.t.Fatalf("scope %q has %d hits and error %v, expected %d hits", scope, len(lines), err, expectedCount)
	}
}

func (f *fixture) expectPendingScopes(minVersion quire.Version, scopes ...string) {
	f.t.Helper()
	for _, scope := range scopes {
		_, _, err := f.searchAll(quire.MatchText("budget"), quire.InScope(scope), quire.WithMinVersion(minVersion), quire.WithMaxWait(time.Second))
		if !errors.Is(err, quire.ErrIndexUnavailable) {
			f.t.Fatalf("scope %q with pending bodies: error %v, expected ErrIndexUnavailable", scope, err)
		}
	}
}

func TestFailingBodyDelaysOnlyTheScopesThatHoldIt(t *testing.T) {
	for name, applyFault := range map[string]func(f *fixture){
		"no fault":   func(*fixture) {},
		"restart":    func(f *fixture) { f.Restart(0) },
		"power loss": func(f *fixture) { f.CutPower(0); f.Restart(0) },
		"standby":    func(f *fixture) { f.Kill(0) },
		"drop":       func(f *fixture) { f.requireNoError(f.client.DropIndexes(f.t.Context())) },
	} {
		t.Run(name, func(t *testing.T) {
			runClusterTest(t, testcluster.Options{ConfigureNode: newExtractorRemover(t)}, func(f *fixture) {
				f.client = f.Connect(1, 2)
				f.commit(func(tx *quire.Tx) {
					tx.Put("acme/inbox/page", []byte("<html>budget"))
					tx.Put("actor/copy", []byte("<html>budget"))
					tx.Put("acme/inbox/note", []byte("budget"))
					tx.Put("acorn/note", []byte("a budget"))
				})
				time.Sleep(journalRetention) // The builder persists a generation that lacks the page.
				applyFault(f)
				version := f.commit(func(tx *quire.Tx) { tx.Put("acorn/later", []byte("a later budget")) })
				f.expectBudgetCount("acorn/", version, 2)
				f.expectPendingScopes(version, "acme/inbox/", "actor/", "")

				version = f.commit(func(tx *quire.Tx) { tx.Move("acme/inbox/page", "acme/archive/page") })
				f.expectBudgetCount("acme/inbox/", version, 1)
				f.expectPendingScopes(version, "acme/archive/")
				f.expectBudgetCount("", f.commit(func(tx *quire.Tx) { tx.Delete("acme/archive/page"); tx.Delete("actor/copy") }), 3)
			})
		})
	}
}

func TestFullQueueOfOneTenantDelaysNoOther(t *testing.T) {
	if testing.Short() {
		t.Skip("the test commits 70 MB")
	}
	getReleased := sync.OnceValue(func() chan struct{} { return make(chan struct{}) })
	options := testcluster.Options{ConfigureNode: func(index int, config *node.Config) {
		disablePlacement(index, config)
		config.FS = spillBlockingFS{config.FS, getReleased()}
	}}
	runClusterTest(t, options, func(f *fixture) {
		releaseBodies := sync.OnceFunc(func() { close(getReleased()) })
		defer releaseBodies()
		// The long texts occupy the tenant's slots. A body whose key was read is inline, so 7 take 220 KiB of the queue.
		const longCount, commitCount, inlineCount = 9, 320, 7
		for index := range longCount {
			f.commit(func(tx *quire.Tx) { tx.Put(fmt.Sprint("acme/long", index), fmt.Appendf(nil, "%s%d", longText, index)) })
		}
		for commitIndex := range commitCount {
			f.commit(func(tx *quire.Tx) {
				for index := range inlineCount {
					key := fmt.Sprint("acme/mail", commitIndex, "-", index)
					_, _ = tx.Get(f.t.Context(), key)
					tx.Put(key, fmt.Appendf(nil, "From: %s\nTo: budget\n\n%32000s", key, ""))
				}
			})
		}
		version := f.commit(func(tx *quire.Tx) {
			tx.Put("acorn/note", []byte("budget"))
			tx.Put("acorn/plan", extractiontest.BuildDocx("budget"))
		})
		f.expectBudgetCount("acorn/", version, 2)
		time.Sleep(journalRetention)
		if count := f.getStatus()[0].TokenizedCount; count != 2 {
			f.t.Errorf("%d bodies were tokenized, expected 2: none of the blocked tenant", count)
		}
		releaseBodies()
		f.expectBudgetCount("acme/", version, longCount+commitCount*inlineCount)
	})
}

type unwritableIndexFS struct{ vfs.FS }

func (fs unwritableIndexFS) MkdirAll(path string, mode os.FileMode) error {
	if strings.HasPrefix(path, indexPath) {
		return os.ErrPermission
	}
	return fs.FS.MkdirAll(path, mode)
}

func TestLongTextIsIndexedWithoutAWritableDirectory(t *testing.T) {
	options := testcluster.Options{ConfigureNode: func(_ int, config *node.Config) { config.FS = unwritableIndexFS{config.FS} }}
	runClusterTest(t, options, func(f *fixture) {
		f.expectBudgetCount("", f.commit(func(tx *quire.Tx) { tx.Put("acme/long", longText) }), 1)
	})
}

// The standby of the drained node has no copy yet, so it loads for a while.
func TestDrainWithAPendingDocumentKeepsAnswering(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		options := testcluster.Options{NodeCount: 4, LogLevel: slog.LevelWarn, ConfigureNode: newExtractorRemover(t)}
		f := &fixture{Cluster: testcluster.Start(t, options), t: t, random: rand.New(rand.NewPCG(1, 1))}
		f.client = f.Connect()
		f.Network.SetDelay(30*time.Millisecond, 30*time.Millisecond)
		version := f.commit(func(tx *quire.Tx) {
			tx.Put("acme/plan", extractiontest.BuildDocx("budget"))
			tx.Put("acorn/note", []byte("budget"))
		})
		f.expectBudgetCount("acorn/", version, 1)
		drained := f.getStatus()[0].Builder
		f.requireNoError(f.client.DrainNode(t.Context(), drained))
		for deadline := time.Now().Add(30 * time.Second); time.Now().Before(deadline); {
			f.expectBudgetCount("acorn/", 0, 1)
		}
		if f.getStatus()[0].Builder == drained {
			t.Errorf("the drained node %d still builds the partition", drained)
		}
	})
}

// newExtractorRemover returns a ConfigureNode function with which every extraction fails.
func newExtractorRemover(t *testing.T) func(int, *node.Config) {
	absentCommand := []string{filepath.Join(t.TempDir(), "absent")}
	return func(_ int, config *node.Config) { config.ExtractorCommand = absentCommand }
}

const longTextDuration = 10 * time.Second

// slowSpillFS makes the tokenization of each text of over 1 MiB take longTextDuration.
type slowSpillFS struct{ vfs.FS }

func (fs slowSpillFS) MkdirAll(path string, mode os.FileMode) error {
	if strings.HasPrefix(path, indexPath) && strings.Contains(path, "spill") {
		time.Sleep(longTextDuration)
	}
	return fs.FS.MkdirAll(path, mode)
}

func TestSlowTenantLeavesTheSharedQueue(t *testing.T) {
	options := testcluster.Options{ConfigureNode: func(_ int, config *node.Config) { config.FS = slowSpillFS{config.FS} }}
	runClusterTest(t, options, func(f *fixture) {
		// The text of a fragment is extracted twice, and each of these bytes takes three in UTF-8.
		padding := strings.Repeat("\x80", 180_000)
		for commitIndex := range 10 { // More than the workers of any machine.
			f.commit(func(tx *quire.Tx) {
				for index := range 3 {
					key := fmt.Sprint("acme/", commitIndex, "-", index)
					tx.Put(key, []byte("<p>"+key+padding), quire.WithContentType("text/html; charset=windows-1252"))
				}
			})
			time.Sleep(100 * time.Millisecond)
		}
		version := f.commit(func(tx *quire.Tx) { tx.Put("acorn/note", []byte("budget")) })
		_, _, err := f.searchAll(quire.MatchText("budget"), quire.InScope("acorn/"), quire.WithMinVersion(version), quire.WithMaxWait(2*longTextDuration))
		f.requireNoError(err)
	})
}

func TestFailedSyncOfAnIndexFileStopsNoNode(t *testing.T) {
	var isFailing atomic.Bool
	options := testcluster.Options{ConfigureNode: func(index int, config *node.Config) {
		disablePlacement(index, config)
		config.FS = errorfs.Wrap(config.FS, errorfs.InjectorFunc(func(operation errorfs.Op) error {
			isSync := operation.Kind == errorfs.OpFileSync || operation.Kind == errorfs.OpFileSyncData
			if isSync && strings.HasPrefix(operation.Path, indexPath) && isFailing.Load() {
				return syscall.EIO
			}
			return nil
		}))
	}}
	runClusterTest(t, options, func(f *fixture) {
		isFailing.Store(true)
		version := f.populate()
		time.Sleep(journalRetention)
		f.checkIndexes()
		if persisted := f.getStatus()[0].PersistedVersion; persisted >= version {
			f.t.Errorf("version %d counts as persisted without a sync", persisted)
		}
		isFailing.Store(false)
		f.waitForStandbys(version)
		f.Restart(0)
		f.expectRecovery(0, "journal", 0)
	})
}

func TestRecoverySkipsASourceWhoseReadTimedOut(t *testing.T) {
	var isStalled atomic.Bool
	options := testcluster.Options{ConfigureNode: func(index int, config *node.Config) {
		disablePlacement(index, config)
		config.FS = errorfs.Wrap(config.FS, errorfs.InjectorFunc(func(operation errorfs.Op) error {
			for index == 0 && operation.Kind == errorfs.OpOpen && strings.HasSuffix(operation.Path, ".bindings") && isStalled.Load() {
				time.Sleep(100 * time.Millisecond)
			}
			return nil
		}))
	}}
	runClusterTest(t, options, func(f *fixture) {
		defer isStalled.Store(false)
		f.setPartitions(newPartition(100, "", keyspace.MaxBound, 1, 0))
		version := f.populate()
		f.waitUntil("the partition is persisted", func() bool { return f.getStatus()[0].PersistedVersion >= version })
		isStalled.Store(true)
		f.setPartitions(newPartition(101, "", keyspace.MaxBound, 3, 0))
		time.Sleep(18 * time.Second) // One read times out after 10 s.
		if status := f.getStatus()[0]; status.State != "following" {
			f.t.Fatalf("the partition is %s, expected following", status.State)
		}
		f.checkIndexes()
	})
}
