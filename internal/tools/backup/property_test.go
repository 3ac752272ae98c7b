package backup

import (
	"errors"
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"sync"
	"syscall"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"github.com/palisade-docs/quire"
	"github.com/palisade-docs/quire/internal/testing/testcluster"
)

// faultyCommand fails a few operations of one command, and all of them once it counts as killed.
type faultyCommand struct {
	mutex  sync.Mutex
	random *rand.Rand
	// remainingCount is the number of operations until the kill.
	remainingCount int
}

func (c *faultyCommand) injectError(op errorfs.Op) error {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	switch c.remainingCount--; {
	case c.remainingCount < 0:
		return errorfs.ErrInjected
	case c.random.IntN(100) > 0:
		return nil
	case op.Kind == errorfs.OpOpen:
		return syscall.ENOENT
	case op.Kind == errorfs.OpFileRead:
		return syscall.EIO
	}
	return errorfs.ErrInjected
}

// backupModel has what a cluster answered at each version.
type backupModel struct {
	t                   *testing.T
	random              *rand.Rand
	source, destination *quire.Client
	options             Options
	trees               map[quire.Version]map[string]string
	// savedVersion is the last one that a command has reported as saved.
	savedVersion quire.Version
}

func (m *backupModel) recordState() {
	snapshot, err := m.source.Snapshot(m.t.Context())
	requireNoError(m.t, err)
	defer snapshot.Close()
	m.trees[snapshot.Version()] = describeTree(m.t, snapshot, "a/")
}

func (m *backupModel) changeCluster() {
	switch ctx := m.t.Context(); m.random.IntN(12) {
	case 0:
		setRetention(m.t, m.source, []string{"a/", "b/"}[m.random.IntN(2)])
	case 1:
		if _, err := m.source.Purge(ctx, "b/"); !errors.Is(err, quire.ErrNotFound) {
			requireNoError(m.t, err)
		}
	default:
		commitRandomWrites(m.t, m.source, m.random)
	}
	m.recordState()
	time.Sleep(time.Duration(m.random.IntN(1500)) * time.Millisecond)
}

// drawFaultyOptions returns the options of one command, with random store errors, a random kill and a random KeepCount.
func (m *backupModel) drawFaultyOptions() Options {
	command, options := &faultyCommand{random: rand.New(rand.NewPCG(m.random.Uint64(), 0)), remainingCount: m.random.IntN(1200)}, m.options
	options.FS, options.KeepCount = observeOperations(options.FS, command.injectError), []uint{0, 0, 1, 3}[m.random.IntN(4)]
	options.CanReplace, options.SnapshotInterval = true, 3*time.Second
	return options
}

// runFaultyCommand runs an update, a follower or a prune, and checks the state that it reports.
func (m *backupModel) runFaultyCommand() {
	options := m.drawFaultyOptions()
	var err error
	switch m.changeCluster(); m.random.IntN(4) {
	case 0:
		_, _ = Prune(m.t.Context(), options)
		return
	case 1:
		_, err = Create(m.t.Context(), m.source, options)
	default:
		running := startFollower(m.t, m.source, options)
		for range 6 {
			m.changeCluster()
		}
		err = running.stopFollowing()
	}
	if err == nil {
		m.savedVersion = slices.Max(slices.Collect(maps.Keys(m.trees)))
		requireNoError(m.t, m.checkVersion(m.savedVersion))
	}
}

// checkVersion returns the error of a restore of version, and fails the test if that restores another state.
func (m *backupModel) checkVersion(version quire.Version) error {
	options := m.options
	options.Version, options.Prefix, options.Into = version, "a/", fmt.Sprintf("%d/", m.random.Uint64())
	if _, err := Verify(m.t.Context(), Options{FS: options.FS, Directory: options.Directory, Key: options.Key, Version: version, Warn: options.Warn, Progress: options.Progress}); err != nil {
		return err
	} else if len(m.trees[version]) == 0 {
		requireError(m.t, discardResult(Restore(m.t.Context(), m.destination, options)), ErrNoObjects)
		return nil
	}
	requireNoError(m.t, discardResult(Restore(m.t.Context(), m.destination, options)))
	requireTree(m.t, m.destination, options.Into, m.trees[version])
	requireNoError(m.t, discardResult(m.destination.DeletePrefix(m.t.Context(), options.Into)))
	return nil
}

// checkFinalBackup restores each retained version, and then the whole history after a follower without faults.
func (m *backupModel) checkFinalBackup() {
	t := m.t
	// A later snapshot may have displaced any of the versions, but not the last saved one by an earlier one.
	var newestVersion quire.Version
	for _, version := range slices.Sorted(maps.Keys(m.trees)) {
		if err := m.checkVersion(version); err == nil {
			newestVersion = version
		} else if !errors.Is(err, ErrVersionNotRetained) && !errors.Is(err, ErrIncomplete) {
			t.Fatalf("version %d: %v", version, err)
		}
	}
	if newestVersion < m.savedVersion {
		t.Fatalf("the newest restorable version is %d, expected at least %d", newestVersion, m.savedVersion)
	}
	requireNoError(t, startFollower(t, m.source, m.options).stopFollowing())
	m.checkWholeRestore()
}

// checkWholeRestore compares a restore of the latest state with the cluster's current objects and history.
func (m *backupModel) checkWholeRestore() {
	cluster := testcluster.Start(m.t, testcluster.Options{NodeCount: 1, Seed: 1})
	defer cluster.Stop(0)
	restored := cluster.Connect()
	requireNoError(m.t, discardResult(Restore(m.t.Context(), restored, m.options)))
	requireSameHistory(m.t, restored, m.source, nil)
}

func TestEachSavedStateRestoresDespiteErrorsAndKills(t *testing.T) {
	for seed := range uint64(4) {
		t.Run(fmt.Sprint("seed_", seed), func(t *testing.T) {
			t.Parallel()
			synctest.Test(t, func(t *testing.T) {
				m := &backupModel{
					t: t, random: rand.New(rand.NewPCG(seed, 0)), source: startEmptyCluster(t, 1), destination: startEmptyCluster(t, 1),
					options: newOptions(vfs.NewMem()), trees: map[quire.Version]map[string]string{},
				}
				if seed%2 == 1 {
					m.options = newKeyedOptions(t, m.options.FS)
				}
				m.savedVersion = putNotes(t, m.source, "a/constant", 1).Version
				m.recordState()
				requireNoError(t, discardResult(Create(t.Context(), m.source, m.options)))
				for range 10 {
					m.runFaultyCommand()
				}
				m.checkFinalBackup()
			})
		})
	}
}
