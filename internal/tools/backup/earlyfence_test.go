package backup

import (
	"errors"
	"slices"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"github.com/palisade-docs/quire"
	"github.com/palisade-docs/quire/internal/testing/testcluster"
)

func TestDestinationIsFencedWhileTheBackupIsVerified(t *testing.T) {
	for _, prefix := range []string{"", "acme/"} {
		runWithTenantBackup(t, func(f *tenantFixture) {
			saved, options, hookCount := describeTree(f.T, f.other, "acme/"), f.options, 0
			options.Prefix = prefix
			f.deleteTenant()
			requireNoError(f, f.runRestore(hookBodyRead(options, 1, func() error {
				hookCount++
				requireFenced(f.T, f.other, "acme/", true)
				status, err := f.other.GetClusterStatus(f.Context())
				if messages := slices.Concat(status.Problems, status.Notices); status.Healthy != (prefix != "") || !strings.Contains(strings.Join(messages, "; "), "restore") {
					f.Errorf("during the restore of prefix %q, healthy is %t with the messages %q", prefix, status.Healthy, messages)
				}
				return err
			})))
			if requireTree(f.T, f.other, "acme/", saved); hookCount != 1 {
				f.Errorf("the hook ran %d times, expected once", hookCount)
			}
		})
	}
}

func TestFailedVerificationLeavesAnEmptyClusterFenced(t *testing.T) {
	runWithTenantBackup(t, func(f *tenantFixture) {
		saved := describeTree(f.T, f.other, "acme/")
		f.deleteTenant()
		requireError(f, f.runRestore(hookBodyRead(f.options, 1, func() error { return errorfs.ErrInjected })), ErrStillFenced)
		requireFenced(f.T, f.other, "acme/", true)
		requireNoError(f, f.runRestore(f.options))
		requireTree(f.T, f.other, "acme/", saved)
	})
}

func TestFailedVerificationReleasesAPrefixWithoutARestoredObject(t *testing.T) {
	runWithTenantBackup(t, func(f *tenantFixture) {
		changed, options := f.changeTenant(), f.getPrefixOptions()
		options.CanOverwrite = true
		failVerification := func() error {
			return f.runRestore(hookBodyRead(options, 1, func() error { return errorfs.ErrInjected }))
		}
		if err := failVerification(); !errors.Is(err, errorfs.ErrInjected) || errors.Is(err, ErrUnfinished) {
			f.Fatalf("Restore returned %v, expected the injected error without ErrUnfinished", err)
		}
		requireTree(f.T, f.other, "acme/", changed)
		mistyped := options
		mistyped.Prefix, mistyped.Into = "acne/", "acme/"
		requireError(f, f.runRestore(mistyped), ErrNoObjects)
		requireTree(f.T, f.other, "acme/", changed)

		f.interruptRestore(options)
		requireError(f, failVerification(), ErrUnfinished)
		requireFenced(f.T, f.other, "acme/", true)
	})
}

func TestWholeRestoreThatIsAbandonedDuringItsVerificationWritesNothing(t *testing.T) {
	runWithTenantBackup(t, func(f *tenantFixture) {
		f.deleteTenant()
		requireError(f, f.runRestore(hookBodyRead(f.options, 1, func() error {
			return discardResult(AbandonRestore(f.Context(), f.cluster.Connect(), ""))
		})), ErrRestoreEnded)
		requireError(f, discardResult(f.other.Stat(f.Context(), "acme/first")), quire.ErrNotFound)
	})
}

func TestWriteBeforeTheFenceRefusesTheRestoreAndStaysAvailable(t *testing.T) {
	refusalCount := 0
	for delay := time.Duration(0); delay < 30*time.Millisecond; delay += time.Millisecond {
		runWithTenantBackup(t, func(f *tenantFixture) {
			f.deleteTenant()
			restorer, putErr := f.cluster.Connect(), make(chan error)
			f.cluster.Network.SetSendDelay(f.cluster.GetAddress(0), time.Millisecond)
			time.AfterFunc(delay, func() { putErr <- discardResult(f.other.Put(f.Context(), "other", nil)) })
			err := discardResult(Restore(f.Context(), restorer, f.options))
			if putErr := <-putErr; err == nil {
				return
			} else if putErr != nil {
				f.Fatalf("Restore returned %v, and the put %v, expected one success", err, putErr)
			}
			requireError(f, err, ErrClusterNotEmpty)
			requireNoError(f, discardResult(f.other.Stat(f.Context(), "other")))
			if list, err := f.other.ListRestoreFences(f.Context()); err == nil && len(list.Fences) > 0 {
				refusalCount++
			}
		})
	}
	if refusalCount == 0 {
		t.Error("no put has committed between the check and the fence, expected at least one")
	}
}

// The destination starts below the versions of the source, so its fence begins below them too.
func TestFenceOfARestoreDoesNotCoverTheRestoredHistory(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		source, options := startShortWindowCluster(t, 1).Connect(), newOptions(vfs.NewMem())
		version := putReplacedObject(t, source)
		requireNoError(t, discardResult(Create(t.Context(), source, options)))
		destination := testcluster.Start(t, testcluster.Options{NodeCount: 1})
		requireNoError(t, discardResult(Restore(t.Context(), destination.Connect(), options)))
		requireNoError(t, discardResult(destination.Connect().RevertPrefix(t.Context(), "a/", version)))
	})
}

// The delays cover the end of the verification, the version jump and the first writes. A negative one delays the restore instead.
func TestAbandonedWholeRestoreBeginsNoFurtherFence(t *testing.T) {
	for delay := -4 * time.Millisecond; delay < 6*time.Millisecond; delay += time.Millisecond {
		runWithTenantBackup(t, func(f *tenantFixture) {
			f.deleteTenant()
			restorer, operator, abandonErr := f.cluster.Connect(), f.cluster.Connect(), make(chan error)
			_, restoreErr := Restore(f.Context(), restorer, hookBodyRead(f.options, 1, func() error {
				f.cluster.Network.SetSendDelay(f.cluster.GetAddress(0), time.Millisecond)
				time.AfterFunc(delay, func() { abandonErr <- discardResult(AbandonRestore(f.Context(), operator, "")) })
				time.Sleep(-delay)
				return nil
			}))
			requireNoError(f, <-abandonErr)
			list, err := f.other.ListRestoreFences(f.Context())
			if requireNoError(f, err); len(list.Fences) != 1 || errors.Is(restoreErr, ErrStillFenced) {
				f.Errorf("with delay %v, Restore returned %v and the fences are %+v, expected one ended fence", delay, restoreErr, list.Fences)
			}
			requireNoError(f, discardResult(f.other.Put(f.Context(), "acme/first", nil)))
		})
	}
}
