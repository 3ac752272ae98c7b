package builder_test

import (
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"math"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/palisade-docs/quire"
	"github.com/palisade-docs/quire/internal/base/keyspace"
	"github.com/palisade-docs/quire/internal/cluster/environment"
	"github.com/palisade-docs/quire/internal/cluster/topology"
	"github.com/palisade-docs/quire/internal/cluster/topology/topologypb"
	"github.com/palisade-docs/quire/internal/index/builder/generationstore"
	"github.com/palisade-docs/quire/internal/rpc/transport"
	"github.com/palisade-docs/quire/internal/testing/testcluster"
)

// changeFirstTenant adds two bodies, and moves and deletes others.
func (f *fixture) changeFirstTenant() quire.Version {
	f.putNotes("acme/new/", 2)
	return f.commit(func(tx *quire.Tx) {
		tx.MovePrefix("acme/a/", "acme/moved/")
		tx.Delete("acme/b/note00001.txt")
	})
}

// outlastRetention returns when the journals have dropped every earlier commit.
func (f *fixture) outlastRetention() {
	time.Sleep(2 * journalRetention)
	f.commit(func(tx *quire.Tx) { tx.Delete("zeta/image") })
}

func TestGracefulStopPersists(t *testing.T) {
	runClusterTest(t, testcluster.Options{}, func(f *fixture) {
		f.populate()
		f.Restart(0)
		f.expectRecovery(0, "journal", 0)
	})
}

func TestPowerLossResumesFromJournal(t *testing.T) {
	runClusterTest(t, testcluster.Options{}, func(f *fixture) {
		f.waitForStandbys(f.populate())
		f.CutPower(0)
		if state := f.getStatus()[0].State; state != "unreachable" {
			f.t.Errorf("the partition of a stopped builder has state %q", state)
		}
		f.changeFirstTenant()
		f.Restart(0)
		f.expectRecovery(0, "journal", 2)
	})
}

// Under constant overwrites a builder persists the base of its last sweep. The result must load, and
// must have the text of every key.
func TestPersistedGenerationOmitsShortLivedBodies(t *testing.T) {
	runClusterTest(t, testcluster.Options{ConfigureNode: disablePlacement, Init: quire.InitOptions{JournalRetention: time.Hour}}, func(f *fixture) {
		const noteCount = 20
		f.populate()
		var versions []quire.Version
		for len(versions) == 0 || f.getStatus()[0].PersistedVersion < versions[0] {
			versions = append(versions, f.putNotes("acme/busy/", noteCount))
			time.Sleep(500 * time.Millisecond)
		}
		laterCount := len(versions) - 1 - slices.Index(versions, f.getStatus()[0].PersistedVersion)
		if laterCount < 5 || laterCount == len(versions) {
			f.t.Fatalf("%d of %d commits follow the persisted version, expected those of the last seconds", laterCount, len(versions))
		}
		f.CutPower(0)
		f.Restart(0)
		f.checkIndexes()
		if status := f.waitUntilFollowing(0); status.LastRecovery != "journal" || status.TokenizedCount > uint64(laterCount*noteCount) {
			f.t.Errorf("the partition recovered by %q and tokenized %d bodies, expected the journal and at most %d", status.LastRecovery, status.TokenizedCount, laterCount*noteCount)
		}
	})
}

func TestDamagedFilesAtStartComeFromStandby(t *testing.T) {
	for _, suffix := range []string{"MANIFEST", ".bindings", ".content", ".segment"} {
		for _, damage := range []string{"delete", "truncate", "flip"} {
			t.Run(damage+suffix, func(t *testing.T) {
				runClusterTest(t, testcluster.Options{}, func(f *fixture) {
					f.waitForStandbys(f.populate())
					f.Stop(0)
					switch fs, path := f.GetFS(0), f.listIndexFiles(0, suffix)[0]; damage {
					case "delete":
						f.requireNoError(fs.Remove(path))
					case "truncate":
						f.truncateFile(fs, path)
					default:
						f.flipBit(fs, path)
					}
					f.changeFirstTenant()
					f.Restart(0)
					f.expectRecovery(0, "standby", 2)
				})
			})
		}
	}
}

func TestJournalGapComparesWithSnapshot(t *testing.T) {
	runClusterTest(t, testcluster.Options{ConfigureNode: disablePlacement}, func(f *fixture) {
		f.waitForStandbys(f.populate())
		f.Kill(0)
		f.changeFirstTenant()
		f.outlastRetention()
		f.Restart(0)
		f.expectRecovery(0, "comparison", 2)
	})
}

func TestRunningBuilderComparesAfterNetworkPartition(t *testing.T) {
	runClusterTest(t, testcluster.Options{ConfigureNode: disablePlacement}, func(f *fixture) {
		f.populate()
		f.client = f.Connect(1, 2)
		f.Partition([]int{0}, []int{1, 2})
		f.changeFirstTenant()
		f.outlastRetention()
		f.Heal()
		f.expectRecovery(0, "comparison", 32)
	})
}

// The only node that has the changes never returns, and they are far from expiring.
func TestLastingJournalGapComparesWithSnapshot(t *testing.T) {
	runClusterTest(t, testcluster.Options{ConfigureNode: disablePlacement, Init: quire.InitOptions{JournalRetention: time.Hour}}, func(f *fixture) {
		f.waitForStandbys(f.populate())
		oldDisk := f.CopyDisk(0)
		f.changeFirstTenant()
		f.checkIndexes()
		f.Kill(2)
		for nodeIndex := range 2 {
			f.Stop(nodeIndex)
			f.requireNoError(f.GetFS(nodeIndex).RemoveAll(testcluster.DataDirectory + "/shard/journal"))
		}
		f.requireNoError(f.GetFS(0).RemoveAll(indexPath))
		_, err := vfs.Clone(oldDisk, f.GetFS(0), indexPath, indexPath)
		f.requireNoError(err)
		f.Restart(0)
		f.Restart(1)
		f.client = f.Connect(0, 1)
		f.waitUntil("the partition has compared its keys", func() bool { return f.getStatus()[0].LastRecovery == "comparison" })
		f.Restart(2)
		f.expectRecovery(0, "comparison", 2)
	})
}

func TestLossOfEveryCopyRebuilds(t *testing.T) {
	runClusterTest(t, testcluster.Options{}, func(f *fixture) {
		f.waitForStandbys(f.populate())
		f.CutPower(0, 1, 2)
		for nodeIndex := range f.GetNodeCount() {
			f.requireNoError(f.GetFS(nodeIndex).RemoveAll(indexPath))
			f.Restart(nodeIndex)
		}
		f.expectRecovery(0, "rebuild", 30)
	})
}

func TestFilesDeletedWhileRunningAreWrittenAgain(t *testing.T) {
	runClusterTest(t, testcluster.Options{}, func(f *fixture) {
		f.waitForStandbys(f.populate())
		standbyIndex := int(f.getStatus()[0].Standby - 1)
		for _, nodeIndex := range []int{0, standbyIndex} {
			f.requireNoError(f.GetFS(nodeIndex).RemoveAll(indexPath))
			f.waitUntil("the manifest is back", func() bool { return len(f.listIndexFiles(nodeIndex, "MANIFEST")) == 1 })
			f.expectRecovery(0, "rebuild", 30)
		}
		f.CutPower(0)
		f.Restart(0)
		f.expectRecovery(0, "journal", 0)
	})
}

func TestSegmentDamagedWhileRunningIsTokenizedAgain(t *testing.T) {
	runClusterTest(t, testcluster.Options{}, func(f *fixture) {
		f.waitForStandbys(f.populate())
		file := f.listIndexFiles(0, ".segment")[0]
		f.flipBit(f.GetFS(0), file)
		f.checkIndexes()
		f.waitUntil("the segment is replaced", func() bool { return !slices.Contains(f.listIndexFiles(0, ".segment"), file) })
		f.CutPower(0)
		f.Restart(0)
		f.checkIndexes()
	})
}

func TestStandbyReportsDamagedFileOfBuilder(t *testing.T) {
	runClusterTest(t, testcluster.Options{}, func(f *fixture) {
		f.waitForStandbys(f.populate())
		standbyIndex, file := int(f.getStatus()[0].Standby-1), f.listIndexFiles(0, ".bindings")[0]
		f.flipBit(f.GetFS(0), file)
		f.requireNoError(f.GetFS(standbyIndex).RemoveAll(indexPath))
		f.waitUntil("the standby has a copy again", func() bool { return len(f.listIndexFiles(standbyIndex, "MANIFEST")) == 1 })
		f.CutPower(0)
		f.Restart(0)
		f.expectRecovery(0, "journal", 0)
	})
}

func TestDropReachesNodeThatWasDown(t *testing.T) {
	runClusterTest(t, testcluster.Options{}, func(f *fixture) {
		f.waitForStandbys(f.populate())
		var dropped []string
		for nodeIndex := range f.GetNodeCount() {
			dropped = append(dropped, f.listIndexFiles(nodeIndex, "")...)
		}
		f.Stop(0)
		f.requireNoError(f.client.DropIndexes(f.t.Context()))
		f.Restart(0)
		f.waitUntil("the builder has the map", func() bool { return f.getStatus()[0].LastRecovery == "rebuild" })
		f.expectRecovery(0, "rebuild", 30)
		for nodeIndex := range f.GetNodeCount() {
			for _, path := range f.listIndexFiles(nodeIndex, "") {
				if slices.Contains(dropped, path) {
					f.t.Errorf("node %d still has %s", nodeIndex, path)
				}
			}
		}
	})
}

func TestRebuildKeepsAnswering(t *testing.T) {
	runClusterTest(t, testcluster.Options{}, func(f *fixture) {
		f.waitForStandbys(f.populate())
		f.Network.SetDelay(20*time.Millisecond, 0)
		var rebuild sync.WaitGroup
		rebuild.Go(func() {
			if err := f.client.RebuildIndexes(f.t.Context()); err != nil {
				f.t.Error(err)
			}
		})
		for step := range 20 {
			version := f.commit(func(tx *quire.Tx) { tx.Copy("acme/a/note00000.txt", fmt.Sprint("acme/copy", step)) })
			_, _, err := f.searchAll(quire.MatchText("alpha"), quire.WithMinVersion(version), quire.WithMaxWait(500*time.Millisecond))
			f.requireNoError(err)
		}
		rebuild.Wait()
		f.expectRecovery(0, "rebuild", 60)
		f.waitUntil("one lineage remains", func() bool {
			manifests := f.listIndexFiles(0, "MANIFEST")
			return len(manifests) == 1 && strings.Contains(manifests[0], "lineage1")
		})
		f.Restart(0)
		f.expectRecovery(0, "journal", 0)
	})
}

func newPartition(id uint64, start, end string, builder, standby topology.NodeID) *topologypb.IndexPartition {
	return &topologypb.IndexPartition{Id: id, Range: topology.EncodeRange(keyspace.Range{Start: start, End: end}), Builder: builder, Standby: standby}
}

func TestPartitionChangesReuseTokenizedContent(t *testing.T) {
	runClusterTest(t, testcluster.Options{ConfigureNode: disablePlacement}, func(f *fixture) {
		f.waitForStandbys(f.populate())
		// Partition 1 is split in three: a part keeps the id, one gets a new id, and one moves too.
		boundary := f.getStatus()[0].End
		rest := []*topologypb.IndexPartition{newPartition(2, boundary, f.getStatus()[1].End, 2, 3), newPartition(3, f.getStatus()[1].End, keyspace.MaxBound, 3, 1)}
		f.setPartitions(append([]*topologypb.IndexPartition{
			newPartition(1, "", "acme/b/", 1, 2), newPartition(4, "acme/b/", "acme/b/note00010", 1, 2), newPartition(5, "acme/b/note00010", boundary, 3, 2),
		}, rest...)...)
		f.expectRecovery(0, "journal", 0)
		f.expectRecovery(1, "journal", 0)
		f.expectRecovery(2, "standby", 0)
		f.waitForStandbys(f.changeFirstTenant())

		// A merge starts from one generation, and tokenizes what that lacks.
		f.setPartitions(newPartition(3, "", keyspace.MaxBound, 3, 1))
		f.expectRecovery(0, "comparison", 61)
		f.waitForStandbys(f.putNotes("mars/new/", 1))

		// The new builder is neither the old one nor its standby.
		f.setPartitions(newPartition(3, "", keyspace.MaxBound, 2, 0))
		f.expectRecovery(0, "standby", 0)
		time.Sleep(10 * time.Minute)
		f.waitUntil("the files of other partitions are removed", func() bool {
			names, _ := f.GetFS(0).List(indexPath)
			return len(names) == 0
		})
	})
}

// TestExhaustedDocumentIDsStartRebuild edits the next document id, with which a content table begins.
func TestExhaustedDocumentIDsStartRebuild(t *testing.T) {
	runClusterTest(t, testcluster.Options{}, func(f *fixture) {
		f.populate()
		f.Stop(0)
		env := environment.Environment{FS: f.GetFS(0), Server: transport.NewServer(slog.Default())}
		defer env.Server.Close()
		directory := generationstore.NewStore(env, indexPath).GetDirectory(generationstore.Location{PartitionID: 1})
		manifest, err := directory.ReadManifest()
		f.requireNoError(err)
		var table bytes.Buffer
		f.requireNoError(directory.ReadFile(f.t.Context(), nil, manifest.ContentTable, &table))
		binary.LittleEndian.PutUint32(table.Bytes(), math.MaxUint32-1)
		manifest.ContentTable, err = directory.WriteFile(f.t.Context(), nil, generationstore.NewFileName("content"), func(output io.Writer) error {
			_, err := table.WriteTo(output)
			return err
		})
		f.requireNoError(errors.Join(err, directory.WriteManifest(manifest)))
		f.changeFirstTenant()
		f.Restart(0)
		f.expectRecovery(0, "rebuild", 31)
	})
}

func TestComparisonEndsWhileAMemberIsDown(t *testing.T) {
	runClusterTest(t, testcluster.Options{ConfigureNode: disablePlacement}, func(f *fixture) {
		f.waitForStandbys(f.populate())
		f.client = f.Connect(0, 1)
		f.Partition([]int{0, 1}, []int{2})
		time.Sleep(10 * time.Second)
		f.setPartitions(newPartition(100, "", keyspace.MaxBound, 1, 2))
		time.Sleep(15 * time.Second)
		if status := f.getStatus()[0]; status.LastRecovery != "comparison" || status.State != "following" {
			f.t.Errorf("the partition is %s after recovery %q, expected following after a comparison", status.State, status.LastRecovery)
		}
		f.checkIndexes()
	})
}
