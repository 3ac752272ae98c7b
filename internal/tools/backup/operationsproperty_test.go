package backup

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/palisade-docs/quire"
	"github.com/palisade-docs/quire/internal/base/keyspace"
	"github.com/palisade-docs/quire/internal/data/retention"
	"github.com/palisade-docs/quire/internal/testing/testcluster"
)

// operationsModel is a backupModel whose cluster also has erasures, removed retentions, restores and recoveries.
type operationsModel struct {
	backupModel
	cluster *testcluster.Cluster
	// restoreSource is a second backup, which the restores into the cluster read.
	restoreSource Options
	// restoreStartVersions has the last recorded version before each restore of a prefix.
	restoreStartVersions []quire.Version
}

func (m *operationsModel) drawPrefix() string { return []string{"a/", "b/"}[m.random.IntN(2)] }

func (m *operationsModel) getLastVersion() quire.Version {
	return slices.Max(slices.Collect(maps.Keys(m.trees)))
}

// inferState records the state at version unless that is within a restore or an operation that changes objects, and reports whether it is known.
func (m *operationsModel) inferState(version quire.Version) bool {
	versions := slices.Sorted(maps.Keys(m.trees))
	index, isRecorded := slices.BinarySearch(versions, version)
	if isRecorded {
		return true
	} else if slices.Contains(m.restoreStartVersions, versions[index-1]) || index < len(versions) && !maps.Equal(m.trees[versions[index-1]], m.trees[versions[index]]) {
		return false
	}
	m.trees[version] = m.trees[versions[index-1]]
	return true
}

// eraseVersion erases a random write under a prefix, unless that is current or a retention protects it.
func (m *operationsModel) eraseVersion() {
	ctx, prefix := m.t.Context(), m.drawPrefix()
	requireNoError(m.t, discardResult(m.source.Put(ctx, keyspace.VersioningRulePrefix+prefix, nil, quire.WithMetadata(retention.FormatRuleMetadata(3_600_000)))))
	for range 3 {
		m.recordState()
		commitRandomWrites(m.t, m.source, m.random)
	}
	m.recordState()
	var writes []quire.ObjectVersion
	for written, err := range m.source.ScanVersions(ctx, quire.VersionScan{Prefix: prefix}) {
		requireNoError(m.t, err)
		writes = append(writes, written)
	}
	for _, index := range m.random.Perm(len(writes)) {
		_, err := m.source.Transact(ctx, func(tx *quire.Tx) error {
			tx.EraseVersion(writes[index].Key, writes[index].Version)
			return nil
		})
		if !errors.Is(err, quire.ErrPermissionDenied) && !errors.Is(err, quire.ErrPreconditionFailed) {
			requireNoError(m.t, err)
			return
		}
	}
}

func (m *operationsModel) restorePrefix() {
	options := m.restoreSource
	options.Prefix, options.CanOverwrite, options.RepeatAfter = "a/", true, m.getLastVersion()
	m.restoreStartVersions = append(m.restoreStartVersions, options.RepeatAfter)
	requireNoError(m.t, discardResult(Restore(m.t.Context(), m.cluster.Connect(), options)))
}

func (m *operationsModel) restoreWholeCluster() {
	requireNoError(m.t, discardResult(m.source.DeletePrefix(m.t.Context(), "", quire.AllowWholeStore())))
	m.recordState()
	options := m.restoreSource
	options.CanErase = true
	requireNoError(m.t, discardResult(Restore(m.t.Context(), m.cluster.Connect(), options)))
}

// recoverCluster cuts the power of all nodes, empties a random one, and forces a recovery or a resumption.
func (m *operationsModel) recoverCluster() {
	m.cluster.CutPower(0, 1, 2)
	emptiedIndex := m.random.IntN(3)
	m.cluster.WipeDisk(emptiedIndex)
	for index := range 3 {
		m.cluster.Restart(index)
	}
	time.Sleep(10 * time.Second)
	admin := m.cluster.Connect((emptiedIndex + 1) % 3)
	plan, err := admin.PlanRecovery(m.t.Context())
	if requireNoError(m.t, err); m.random.IntN(2) == 0 {
		requireNoError(m.t, admin.ForceRecovery(m.t.Context(), plan, plan.SilentEndpoints...))
	} else {
		requireNoError(m.t, admin.ResumeCluster(m.t.Context(), plan, plan.SilentEndpoints...))
	}
	time.Sleep(10 * time.Second)
	m.cluster.WaitUntilHealthy(2 * time.Minute)
}

func (m *operationsModel) runOperation() {
	switch ctx := m.t.Context(); m.random.IntN(20) {
	case 0, 1:
		requireNoError(m.t, discardResult(m.source.SetRetention(ctx, m.drawPrefix(), time.Duration(m.random.IntN(3))*time.Hour, quire.AllowErasure())))
	case 2:
		if _, err := m.source.Purge(ctx, m.drawPrefix()); !errors.Is(err, quire.ErrNotFound) {
			requireNoError(m.t, err)
		}
	case 3, 4, 5:
		m.eraseVersion()
	case 6:
		m.restorePrefix()
	case 7:
		m.restoreWholeCluster()
	case 8:
		m.recoverCluster()
	default:
		commitRandomWrites(m.t, m.source, m.random)
	}
	m.recordState()
	time.Sleep(time.Duration(m.random.IntN(1500)) * time.Millisecond)
}

// runCommandBesideOperations runs an update, a follower or a prune while the cluster changes, and checks the state that it reports.
func (m *operationsModel) runCommandBesideOperations() {
	const pruneCommand, createCommand = 0, 1
	options, client, kind := m.drawFaultyOptions(), m.cluster.Connect(), m.random.IntN(4)
	options.OnSnapshot = func(Summary) {}
	followContext, stopFollowing := context.WithCancel(m.t.Context())
	var command sync.WaitGroup
	defer command.Wait()
	defer stopFollowing()
	var saved Summary
	var err error
	command.Go(func() {
		switch kind {
		case pruneCommand:
			_, err = Prune(m.t.Context(), options)
		case createCommand:
			saved, err = Create(m.t.Context(), client, options)
		default:
			saved, err = Follow(followContext, client, options)
		}
	})
	for range []int{pruneCommand: 1, createCommand: 1, 5, 5}[kind] {
		m.runOperation()
	}
	stopFollowing()
	command.Wait()
	// A failed command may have completed a snapshot, and removed the earlier ones. If its state is unknown, checkFinalBackup cannot count it.
	for retained, err := range newTestStore(m.options.FS).scanIntactManifests() {
		if requireNoError(m.t, err); !m.inferState(retained.version) && retained.version > m.savedVersion {
			m.savedVersion = 0
		}
	}
	if err != nil || kind == pruneCommand || kind == createCommand && !m.inferState(saved.Version) {
		return
	} else if kind != createCommand {
		// A follower that has stopped without an error has the cluster's current state.
		m.trees[saved.Version] = m.trees[m.getLastVersion()]
	}
	m.savedVersion = saved.Version
	if requireNoError(m.t, m.checkVersion(saved.Version)); kind != createCommand {
		m.checkWholeRestore()
	}
}

func TestEachSavedStateRestoresBesideErasuresRestoresAndRecoveries(t *testing.T) {
	for seed := range uint64(4) {
		t.Run(fmt.Sprint("seed_", seed), func(t *testing.T) {
			t.Parallel()
			synctest.Test(t, func(t *testing.T) {
				cluster := testcluster.Start(t, testcluster.Options{NodeCount: 3, Seed: seed, HasInitialGap: true})
				m := &operationsModel{cluster: cluster, restoreSource: newOptions(vfs.NewMem()), backupModel: backupModel{
					t: t, random: rand.New(rand.NewPCG(seed, 1)), source: cluster.Connect(), destination: startEmptyCluster(t, 1),
					options: newOptions(vfs.NewMem()), trees: map[quire.Version]map[string]string{},
				}}
				putNotes(t, m.source, "a/constant", 1)
				for range 3 {
					m.savedVersion = commitRandomWrites(t, m.source, m.random)
				}
				m.recordState()
				requireNoError(t, discardResult(Create(t.Context(), m.source, m.options)))
				requireNoError(t, discardResult(Create(t.Context(), m.source, m.restoreSource)))
				for range 8 {
					m.runCommandBesideOperations()
				}
				m.checkFinalBackup()
				if names, err := newTestStore(m.options.FS).List(""); err != nil || len(listNamedVersions(names, revertedPrefix)) > 0 {
					t.Errorf("the backup has the files %q with error %v, expected none with the prefix %q", names, err, revertedPrefix)
				}
			})
		})
	}
}
