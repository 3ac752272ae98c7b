package backup

import (
	"crypto/sha256"
	"errors"
	"fmt"
	"strings"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"github.com/palisade-docs/quire"
	"github.com/palisade-docs/quire/internal/testing/testcluster"
)

// tenantFixture has a backup of the prefix "acme/", whose second object is restored after its first.
type tenantFixture struct {
	*testing.T
	cluster *testcluster.Cluster
	// other respects fences.
	other   *quire.Client
	options Options
}

func runWithTenantBackup(t *testing.T, test func(f *tenantFixture)) {
	synctest.Test(t, func(t *testing.T) {
		cluster := testcluster.Start(t, testcluster.Options{NodeCount: 1, Seed: 1, HasInitialGap: true})
		f := &tenantFixture{T: t, cluster: cluster, other: cluster.Connect(), options: newUpdateOptions(vfs.NewMem())}
		f.putObject("acme/first", "saved")
		f.putObject("acme/second", string(generateBody(1, maxPackedBodyBytes+1)))
		f.saveBackup()
		f.options.WorkerCount = 1
		test(f)
	})
}

func (f *tenantFixture) putObject(key, body string) {
	f.Helper()
	requireNoError(f, discardResult(f.other.Put(f.Context(), key, []byte(body))))
}

func (f *tenantFixture) deleteTenant() {
	requireNoError(f, discardResult(f.other.DeletePrefix(f.Context(), "acme/")))
}

func (f *tenantFixture) saveBackup() {
	f.Helper()
	requireNoError(f, discardResult(Create(f.Context(), f.other, f.options)))
}

func (f *tenantFixture) getPrefixOptions() Options {
	options := f.options
	options.Prefix = "acme/"
	return options
}

func (f *tenantFixture) runRestore(options Options) error {
	return discardResult(Restore(f.Context(), f.cluster.Connect(), options))
}

// hookBodyRead calls hook in the given read of the large body. The first verifies it, and the second restores it.
func hookBodyRead(options Options, readNumber int32, hook func() error) Options {
	var readCount atomic.Int32
	name := formatFileName(bodiesName, sha256.Sum256(generateBody(1, maxPackedBodyBytes+1)))
	options.FS = observeOperations(options.FS, func(op errorfs.Op) error {
		if op.Kind == errorfs.OpOpen && strings.HasSuffix(op.Path, name) && readCount.Add(1) == readNumber {
			return hook()
		}
		return nil
	})
	return options
}

// interruptRestore leaves a restore that has written only "acme/first".
func (f *tenantFixture) interruptRestore(options Options) {
	f.Helper()
	requireError(f, f.runRestore(hookBodyRead(options, 2, func() error { return errorfs.ErrInjected })), ErrUnfinished)
}

// changeTenant returns the state of the prefix after a delete, an overwrite and a new key.
func (f *tenantFixture) changeTenant() map[string]string {
	requireNoError(f, discardResult(f.other.Delete(f.Context(), "acme/second")))
	f.putObject("acme/first", "later")
	f.putObject("acme/new", "later")
	return describeTree(f.T, f.other, "acme/")
}

func TestFinishedPrefixRestoreOnlyConfirmsItself(t *testing.T) {
	runWithTenantBackup(t, func(f *tenantFixture) {
		options, saved := f.getPrefixOptions(), describeTree(f.T, f.other, "acme/")
		options.CanOverwrite = true
		f.deleteTenant()
		requireNoError(f, f.runRestore(options))
		requireNoError(f, f.runRestore(options))
		// The map drops the fence, and the latest version of the backup becomes another one.
		for index := range 40 {
			requireNoError(f, discardResult(f.other.BeginRestoreFence(f.Context(), fmt.Sprint(index, "/"), "source")))
			requireNoError(f, discardResult(f.other.EndRestoreFence(f.Context(), fmt.Sprint(index, "/"), "source")))
		}
		f.saveBackup()
		for range 2 {
			changed := f.changeTenant()
			repeated, isRepeated := errors.AsType[*RepeatedRestoreError](f.runRestore(options))
			if requireTree(f.T, f.other, "acme/", changed); !isRepeated {
				f.Fatal("the second run returned no RepeatedRestoreError")
			}
			options.RepeatAfter = 1 << 52
			requireError(f, f.runRestore(options), quire.ErrInvalidArgument)
			options.RepeatAfter = repeated.EndVersion
			requireNoError(f, f.runRestore(options))
			requireTree(f.T, f.other, "acme/", saved)
		}
	})
}

func TestOverlappingPrefixRunUndoesNoLaterWrite(t *testing.T) {
	for _, isResumed := range []bool{false, true} {
		for _, readNumber := range []int32{1, 2} {
			runWithTenantBackup(t, func(f *tenantFixture) {
				options := f.getPrefixOptions()
				options.CanOverwrite = true
				if f.deleteTenant(); isResumed {
					f.interruptRestore(options)
				}
				var changed map[string]string
				err := f.runRestore(hookBodyRead(options, readNumber, func() error {
					err := f.runRestore(options)
					changed = f.changeTenant()
					return err
				}))
				if err != nil {
					f.Errorf("with isResumed %t and readNumber %d, the overtaken run returned %v, expected the success of their common restore", isResumed, readNumber, err)
				}
				requireTree(f.T, f.other, "acme/", changed)
			})
		}
	}
}

func TestSlowerPrefixRunJoinsTheFenceOfAnother(t *testing.T) {
	runWithTenantBackup(t, func(f *tenantFixture) {
		saved := describeTree(f.T, f.other, "acme/")
		f.deleteTenant()
		requireNoError(f, f.runRestore(hookBodyRead(f.getPrefixOptions(), 1, func() error {
			f.interruptRestore(f.getPrefixOptions())
			return nil
		})))
		requireTree(f.T, f.other, "acme/", saved)
	})
}

func TestAbandonedPrefixRestoreWritesNothingMore(t *testing.T) {
	for _, readNumber := range []int32{1, 2} {
		runWithTenantBackup(t, func(f *tenantFixture) {
			f.deleteTenant()
			f.interruptRestore(f.getPrefixOptions())
			requireError(f, f.runRestore(hookBodyRead(f.getPrefixOptions(), readNumber, func() error {
				return discardResult(AbandonRestore(f.Context(), f.other, "acme/"))
			})), ErrRestoreEnded)
			requireError(f, discardResult(f.other.Stat(f.Context(), "acme/second")), quire.ErrNotFound)
		})
	}
}

func TestFenceWithoutARecordIsResumed(t *testing.T) {
	runWithTenantBackup(t, func(f *tenantFixture) {
		saved := describeTree(f.T, f.other, "acme/")
		result, err := f.other.Delete(f.Context(), "acme/second")
		requireNoError(f, err)
		sourceOfRelease5 := fmt.Sprintf("%d %s %x", result.Version-1, f.other.GetClusterID(), hashKey("acme/"))
		requireNoError(f, discardResult(f.other.BeginRestoreFence(f.Context(), "acme/", sourceOfRelease5)))
		requireNoError(f, f.runRestore(f.getPrefixOptions()))
		requireTree(f.T, f.other, "acme/", saved)
	})
}

func TestOvertakenWholeRunLeavesTheClusterAvailable(t *testing.T) {
	runWithTenantBackup(t, func(f *tenantFixture) {
		f.deleteTenant()
		f.interruptRestore(f.options)
		var changed map[string]string
		err := f.runRestore(hookBodyRead(f.options, 1, func() error {
			err := f.runRestore(f.options)
			changed = f.changeTenant()
			return err
		}))
		if requireTree(f.T, f.other, "acme/", changed); !errors.Is(err, ErrRestoreEnded) || errors.Is(err, ErrUnfinished) {
			f.Errorf("the overtaken run returned %v, expected only ErrRestoreEnded", err)
		}
	})
}

func TestSlowerWholeRunStagesNoBodyAfterTheImport(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		source, options := startEmptyCluster(t, 1), newOptions(vfs.NewMem())
		setRetention(t, source, "a/")
		for _, body := range []string{"replaced", "current"} {
			requireNoError(t, discardResult(source.Put(t.Context(), "a/key", []byte(body))))
		}
		requireNoError(t, discardResult(Create(t.Context(), source, options)))
		destination := startEmptyCluster(t, 1)
		destination.IgnoreRestoreFences()
		prepareRun := func() *restorer {
			r := &restorer{store: newTestStore(options.FS).store, options: options, client: destination, fenceSource: wholeStoreSource}
			t.Cleanup(func() { r.history.db.removeFiles(options.Warn) })
			var err error
			r.point, err = r.selectPoint(options)
			requireNoError(t, err)
			r.markerKey = r.point.formatMarkerKey()
			requireNoError(t, runSteps(t.Context(), r.loadState, r.loadHistory))
			return r
		}
		faster, slower := prepareRun(), prepareRun()
		startVersion, err := destination.BeginRestore(t.Context(), faster.manifest.version, true)
		requireNoError(t, err)
		requireNoError(t, faster.prepareDestination(t.Context(), startVersion))
		requireNoError(t, faster.restoreObjects(t.Context()))
		requireNoError(t, discardResult(slower.beginHistoryImport(t.Context())))
		requireNoError(t, faster.restoreRecordsAndHistory(t.Context()))
		_ = slower.stageBodies(t.Context())
		if listing, err := destination.List(t.Context(), stagingPrefix); err != nil || len(listing.Entries) > 0 {
			t.Fatalf("the staged bodies are %+v with error %v, expected none", listing, err)
		}
		requireNoError(t, discardResult(Restore(t.Context(), destination, options)))
	})
}

func TestDelayedFenceRequestHasNoEffect(t *testing.T) {
	runWithTenantBackup(t, func(f *tenantFixture) {
		ctx := f.Context()
		snapshot, err := readVersion(ctx, f.other)
		requireNoError(f, err)
		f.deleteTenant()
		requireNoError(f, f.runRestore(f.getPrefixOptions()))
		requireError(f, f.other.BeginRestoreFenceAt(ctx, "", wholeStoreSource, snapshot), quire.ErrPreconditionFailed)
		requireFenced(f.T, f.other, "acme/", false)
		requireNoError(f, discardResult(f.other.BeginRestoreFence(ctx, "", wholeStoreSource)))
		requireNoError(f, f.other.EndRestoreFenceAt(ctx, "", wholeStoreSource, snapshot))
		requireFenced(f.T, f.other, "acme/", true)
	})
}

func TestRestoreAtATimeResumesAfterTheBackupHasAdvanced(t *testing.T) {
	for _, prefix := range []string{"", "acme/"} {
		runWithTenantBackup(t, func(f *tenantFixture) {
			source, expected, options := f.other, describeTree(f.T, f.other, "acme/"), f.options
			options.Prefix, options.Time, options.Warn = prefix, time.Now().Add(time.Hour), func(string) {}
			f.cluster = testcluster.Start(f.T, testcluster.Options{NodeCount: 1, HasInitialGap: true})
			f.interruptRestore(options)
			requireNoError(f, discardResult(source.Put(f.Context(), "acme/later", nil)))
			f.saveBackup()
			requireNoError(f, f.runRestore(options))
			requireTree(f.T, f.cluster.Connect(), "acme/", expected)
		})
	}
}
