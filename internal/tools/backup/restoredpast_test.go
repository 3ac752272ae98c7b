package backup

import (
	"testing"
	"time"

	"github.com/palisade-docs/quire"
	"github.com/palisade-docs/quire/internal/testing/testcluster"
)

// restoreIntoNewCluster saves the cluster of f, and returns a client of its restored copy.
func (f *tenantFixture) restoreIntoNewCluster() *quire.Client {
	f.saveBackup()
	destination := testcluster.Start(f.T, testcluster.Options{NodeCount: 1})
	requireNoError(f, discardResult(Restore(f.Context(), destination.Connect(), f.options)))
	return destination.Connect()
}

func TestPurgeOfAnUnwrittenPrefixLeavesARestoredHistory(t *testing.T) {
	runWithTenantBackup(t, func(f *tenantFixture) {
		setRetention(f.T, f.other, "acme/")
		written, err := f.other.Put(f.Context(), "acme/first", []byte("earlier"))
		requireNoError(f, err)
		expected := describeTree(f.T, f.other, "acme/")
		f.putObject("acme/first", "later")
		restored := f.restoreIntoNewCluster()
		requireNoError(f, discardResult(restored.Purge(f.Context(), "acme/unwritten/")))
		result, err := restored.RevertPrefix(f.Context(), "acme/", written.Version)
		if requireNoError(f, err); result.WrittenCount != 1 || int(result.ObjectCount) != len(expected) {
			f.Errorf("the revert returned %+v, expected 1 write among %d objects", result, len(expected))
		}
	})
}

func TestTimeBeforeAPrefixRestoreResolvesInARestoredCluster(t *testing.T) {
	runWithTenantBackup(t, func(f *tenantFixture) {
		setRetention(f.T, f.other, "acme/")
		f.putObject("acme/first", "replaced")
		time.Sleep(time.Second)
		instant, options := time.Now(), f.getPrefixOptions()
		time.Sleep(time.Second)
		options.CanOverwrite = true
		requireNoError(f, f.runRestore(options))
		restored := f.restoreIntoNewCluster()
		version, err := restored.ResolveTime(f.Context(), "acme/", instant)
		requireNoError(f, err)
		if result, err := restored.RevertPrefix(f.Context(), "acme/", version); err != nil || result.WrittenCount != 1 {
			f.Errorf("the revert returned %+v and error %v, expected 1 write", result, err)
		}
	})
}

func TestRestoredVersionWithoutAChangeIsReadable(t *testing.T) {
	runWithTenantBackup(t, func(f *tenantFixture) {
		setRetention(f.T, f.other, "acme/")
		running := startFollower(f.T, f.other, f.options)
		running.waitUntilCurrent()
		written, err := f.other.Put(f.Context(), "acme/first", []byte("restored"))
		requireNoError(f, err)
		unchanged, err := f.other.RevertPrefix(f.Context(), "acme/", written.Version)
		requireNoError(f, err)
		f.putObject("acme/first", "later")
		requireNoError(f, running.stopFollowing())

		f.options.Version = unchanged.Version
		destination := testcluster.Start(f.T, testcluster.Options{NodeCount: 1})
		requireNoError(f, discardResult(Restore(f.Context(), destination.Connect(), f.options)))
		results, err := destination.Connect().ReadAt(f.Context(), unchanged.Version, quire.Reads{Gets: []string{"acme/first"}})
		if err != nil || string(results.Gets[0].Body) != "restored" {
			f.Errorf("the read at version %d returned %+v and error %v, expected the restored body", unchanged.Version, results, err)
		}
	})
}
