package codingtest

import (
	"bytes"
	"errors"
	"fmt"
	"maps"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/palisade-docs/quire"
	"github.com/palisade-docs/quire/internal/base/codec"
	"github.com/palisade-docs/quire/internal/base/release"
	"github.com/palisade-docs/quire/internal/cluster/topology/topologypb"
	"github.com/palisade-docs/quire/internal/data/blob/erasure"
	"github.com/palisade-docs/quire/internal/testing/scenario"
	"github.com/palisade-docs/quire/internal/testing/testcluster"
	"github.com/palisade-docs/quire/internal/tools/backup"
	"github.com/palisade-docs/quire/internal/tools/progress"
)

func TestCodedBodiesSurviveAZoneAndAreDecoded(t *testing.T) {
	runFixture(t, options{}, func(f *fixture) {
		f.suspendRepairs()
		f.putBodies("media/", 12)
		time.Sleep(10 * time.Second)
		f.waitUntilDecoded()
		f.setCodingDelay(time.Second)
		for key, c := range f.waitUntilCoded() {
			holders, zoneCounts := slices.Sorted(slices.Values(slices.Concat(c.fragments[:]...))), [zoneCount]int{}
			for _, index := range holders {
				zoneCounts[index%zoneCount]++
			}
			if len(slices.Compact(holders)) != erasure.FragmentCount || zoneCounts != [zoneCount]int{3, 3, 3} {
				f.Fatalf("the fragments of %s are on %v", key, c.fragments)
			}
		}
		status := f.cluster.WaitForStatus(time.Second, func(status *quire.ClusterStatus) bool { return status.ToleratedFailures == 2 })
		if coding := status.Coding; coding.CodedBytes < coding.BodyBytes*99/100 || coding.StoredBytes > coding.BodyBytes*152/100 || coding.StoredBytes < coding.BodyBytes*149/100 {
			f.Fatalf("the status has %+v", coding)
		}
		for zone := range zoneCount {
			f.cluster.CutPower(false, f.listZone(zone)...)
			f.requireBodies(f.client)
			f.cluster.WaitForStatus(time.Minute, func(status *quire.ClusterStatus) bool { return status.ToleratedFailures == 0 })
			f.restartNodes(f.listZone(zone)...)
			f.cluster.WaitUntilHealthy(time.Minute)
		}
		f.setCodingDelay(0)
		f.waitUntilDecoded()
		f.requireBodies(f.client)
		f.setCodingDelay(time.Second)
		f.waitUntilCoded()
		f.requireBodies(f.client)
	})
}

func TestLostZoneDuringARepair(t *testing.T) {
	runFixture(t, options{}, func(f *fixture) {
		f.putCodedBodies(12)
		first := f.selectNonVoters(f.listZone(1))[0]
		f.cluster.WipeDisk(first)
		// The successors are in the same zone.
		f.cluster.WaitForStatus(time.Minute, func(status *quire.ClusterStatus) bool { return status.Repair.MoveCount > 0 })
		lost := f.listZone(1)
		for _, index := range lost {
			f.cluster.WipeDisk(index)
		}
		f.requireBodies(f.client)
		f.waitForCopies(lost, func(c *copies) bool { return c.countFragments() == 8 && len(c.replicas) == 0 })
		// Eight hosts are left, and they tolerate two more.
		f.cluster.WaitForStatus(settleTimeout, func(status *quire.ClusterStatus) bool {
			return status.Repair.MoveCount == 0 && status.ToleratedFailures == 1
		})
		f.restartNodes(lost...)
		f.waitUntilCoded()
		f.cluster.CutPower(false, f.listZone(0)...)
		f.requireBodies(f.client)
	})
}

func TestOldImageBesideTwoDeadHosts(t *testing.T) {
	runFixture(t, options{}, func(f *fixture) {
		f.putCodedBodies(4)
		// Three hosts exceed the fault tolerance, unless they are in one zone.
		victims := f.listZone(0)[:3]
		restoreImage := f.cluster.SaveImage(victims[0])
		f.putBodies("later/", 12)
		f.waitUntilCoded()
		restoreImage()
		f.cluster.WipeDisk(victims[1])
		f.cluster.WipeDisk(victims[2])
		f.restartNodes(victims[0])
		f.requireBodies(f.client)
		f.waitUntilCoded(victims[1:]...)
		f.requireBodies(f.client)
	})
}

func TestCodedBodiesSurviveAllMembersOfTheirGroup(t *testing.T) {
	runFixture(t, options{nodeCount: 17, hasNoZones: true, hasDedicatedVoters: true}, func(f *fixture) {
		f.putBodies("media/", 12)
		var lost []int
		for _, c := range f.waitUntilDecoded() {
			ids := []uint64{f.findNode(c.replicas[0]).Id, f.findNode(c.replicas[1]).Id, f.findNode(c.replicas[2]).Id}
			if slices.Sort(ids); !slices.ContainsFunc(f.clusterMap.Load().Shards, func(shard *topologypb.Shard) bool { return slices.Equal(shard.Replicas, ids) }) {
				lost = c.replicas
			}
		}
		f.setCodingDelay(time.Second)
		f.waitUntilCoded()
		ids := []uint64{f.findNode(lost[0]).Id, f.findNode(lost[1]).Id, f.findNode(lost[2]).Id}
		for _, index := range lost {
			f.cluster.WipeDisk(index)
		}
		f.requireBodies(f.client)
		// The new members have no stub, and would report the decoding as finished.
		f.setCodingDelay(0)
		time.Sleep(2 * repairDelay)
		for _, id := range ids {
			f.requireNoError(f.client.RemoveNode(f.Context(), id, quire.RemoveOptions{Force: true, AcceptDataLoss: true}))
		}
		f.waitUntilDecoded(lost...)
		f.requireBodies(f.client)
	})
}

func TestOldImageWithStubsReturnsAfterTheDecoding(t *testing.T) {
	runFixture(t, options{}, func(f *fixture) {
		f.putCodedBodies(12)
		victims := f.selectNonVoters(f.listNodesExcept())[:2]
		restoreFirst, restoreSecond := f.cluster.SaveImage(victims[0]), f.cluster.SaveImage(victims[1])
		f.setCodingDelay(0)
		f.waitUntilDecoded()
		restoreFirst()
		restoreSecond()
		f.restartNodes(victims...)
		f.requireBodies(f.client)
		f.waitUntilDecoded()
	})
}

func (f *fixture) drainNode(index int) {
	f.Helper()
	id := f.findNode(index).Id
	f.requireNoError(f.client.DrainNode(f.Context(), id))
	f.cluster.WaitForStatus(settleTimeout, func(status *quire.ClusterStatus) bool {
		return slices.ContainsFunc(status.Nodes, func(member quire.NodeStatus) bool { return member.ID == id && member.State == "drained" })
	})
}

func TestDrainCopiesFragmentsOrWaitsForTheDecoding(t *testing.T) {
	runFixture(t, options{nodeCount: 10, hasNoZones: true}, func(f *fixture) {
		f.putCodedBodies(12)
		drained := f.selectNonVoters(f.listNodesExcept())[:2]
		f.drainNode(drained[0])
		for key, c := range f.findCopies(f.bodies, f.listNodesExcept(drained[0])) {
			if c.countFragments() != erasure.FragmentCount {
				f.Fatalf("after a drain to nine hosts, %s has the copies %+v", key, *c)
			}
		}
		f.drainNode(drained[1])
		for key, c := range f.findCopies(f.bodies, f.listNodesExcept(drained...)) {
			if len(c.replicas) < 3 {
				f.Fatalf("after a drain to eight hosts, %s has the copies %+v", key, *c)
			}
		}
		f.waitUntilDecoded()
		f.requireErrorText(f.configureCluster(quire.ConfigureOptions{CodingDelay: new(time.Hour)}), "has 8 storage hosts")
		f.requireBodies(f.client)
	})
}

func TestFaultToleranceAboveThreeWaitsForTheDecoding(t *testing.T) {
	runFixture(t, options{hasNoZones: true}, func(f *fixture) {
		f.putCodedBodies(8)
		f.requireNoError(f.configureCluster(quire.ConfigureOptions{InitOptions: quire.InitOptions{FaultTolerance: new(4)}}))
		f.cluster.WaitForStatus(settleTimeout, func(status *quire.ClusterStatus) bool { return status.FaultTolerance == 4 })
		for key, c := range f.findCopies(f.bodies, f.listNodesExcept()) {
			if len(c.replicas) < 5 {
				f.Fatalf("at fault tolerance 4, %s has the copies %+v", key, *c)
			}
		}
		f.requireErrorText(f.configureCluster(quire.ConfigureOptions{CodingDelay: new(time.Hour)}), "survives only 3 hosts")
	})
}

// selectFourHolders returns a key and four non-voters with its fragments. Every shard has a replica on another node,
// since the loss of a shard needs a restore.
func (f *fixture) selectFourHolders(found map[string]*copies) (string, []int) {
	for _, key := range slices.Sorted(maps.Keys(found)) {
		var selected []int
		var selectedIDs []uint64
		for _, index := range f.selectNonVoters(slices.Concat(found[key].fragments[:]...)) {
			ids := append(slices.Clone(selectedIDs), f.findNode(index).Id)
			isShardLost := slices.ContainsFunc(f.clusterMap.Load().Shards, func(shard *topologypb.Shard) bool {
				return !slices.ContainsFunc(shard.Replicas, func(id uint64) bool { return !slices.Contains(ids, id) })
			})
			if isShardLost {
				continue
			}
			if selected, selectedIDs = append(selected, index), ids; len(selected) == 4 {
				return key, selected
			}
		}
	}
	f.Fatalf("none of %d bodies has fragments on four non-voters whose loss leaves a replica of every shard", len(found))
	return "", nil
}

func TestForcedRemovalGivesUpOnlyBodiesWithFiveFragments(t *testing.T) {
	runFixture(t, options{nodeCount: 14, hasNoZones: true}, func(f *fixture) {
		lostKey, lost := f.selectFourHolders(f.putCodedBodies(16))
		lostIDs := []uint64{f.findNode(lost[0]).Id, f.findNode(lost[1]).Id, f.findNode(lost[2]).Id, f.findNode(lost[3]).Id}
		f.cluster.CutPower(false, lost...)
		f.cluster.WaitForStatus(time.Minute, func(status *quire.ClusterStatus) bool { return status.ToleratedFailures < 0 })
		var lostKeys []string
		for key, c := range f.findCopies(f.bodies, f.listNodesExcept(lost...)) {
			if c.countFragments() < erasure.DataCount {
				lostKeys = append(lostKeys, key)
				delete(f.bodies, key)
			}
		}
		time.Sleep(2 * repairDelay)
		if _, err := f.client.Get(f.Context(), lostKey); !errors.Is(err, quire.ErrUnavailable) {
			f.Fatalf("a body with five fragments has error %v", err)
		}
		f.requireErrorText(f.client.RemoveNode(f.Context(), lostIDs[0], quire.RemoveOptions{Force: true}), "data would be lost")
		for _, id := range lostIDs {
			f.requireNoError(f.client.RemoveNode(f.Context(), id, quire.RemoveOptions{Force: true, AcceptDataLoss: true}))
		}
		f.waitUntilCoded(lost...)
		f.cluster.WaitUntilHealthy(settleTimeout)
		f.setCodingDelay(0)
		f.waitUntilDecoded(lost...)
		f.Logf("%d bodies are lost, and %d are kept", len(lostKeys), len(f.bodies))
		f.requireBodies(f.client)
	})
}

func TestPurgeErasesEveryFragment(t *testing.T) {
	runFixture(t, options{nodeCount: 9}, func(f *fixture) {
		_, err := f.client.SetRetention(f.Context(), "purged/", time.Hour)
		f.requireNoError(err)
		f.putBodies("purged/", 3)
		purged := maps.Clone(f.bodies)
		// The kept fragments make the packs too dense for an ordinary compaction.
		f.putCodedBodies(40)
		_, err = f.client.DeletePrefix(f.Context(), "purged/")
		f.requireNoError(err)
		maps.DeleteFunc(f.bodies, func(key string, _ []byte) bool { return purged[key] != nil })
		_, err = f.client.Purge(f.Context(), "purged/")
		f.requireNoError(err)
		f.requireNoError(f.client.WaitForErasure(f.Context(), func(string) {}))
		for _, index := range f.listNodesExcept() {
			content := f.readPacks(index, "")
			for key, body := range purged {
				_, fragments, _ := erasure.Encode(body, codec.ComputeChecksum(body))
				for position, fragment := range fragments {
					if bytes.Contains(content, fragment[erasure.HeaderBytes:][:markerBytes]) {
						f.Errorf("node %d still has fragment %d of %s", index, position, key)
					}
				}
			}
		}
		f.requireBodies(f.client)
	})
}

func TestBackupRevertAndIndexRebuildReadDegradedChunks(t *testing.T) {
	runFixture(t, options{}, func(f *fixture) {
		f.suspendRepairs()
		_, err := f.client.SetRetention(f.Context(), "media/", time.Hour)
		f.requireNoError(err)
		var text strings.Builder
		for text.Len() < erasure.MinChunkBytes {
			fmt.Fprintf(&text, "%d ", f.random.Uint64())
		}
		version := f.putBody("media/report.txt", []byte(text.String()+"heron"))
		f.putCodedBodies(4)
		_, err = f.client.Delete(f.Context(), "media/report.txt")
		f.requireNoError(err)
		time.Sleep(3 * scenario.ReadWindow)
		f.cluster.CutPower(false, f.listZone(0)...)
		_, err = f.client.Revert(f.Context(), "media/report.txt", version)
		f.requireNoError(err)
		f.requireNoError(f.client.DropIndexes(f.Context()))
		f.waitUntil(settleTimeout, func() string {
			if result, err := f.client.Search(f.Context(), quire.MatchText("heron")); err != nil || len(result.Hits) != 1 {
				return fmt.Sprintf("the search has the result %+v and error %v", result, err)
			}
			return ""
		})
		backupOptions := backup.Options{FS: vfs.NewMem(), Directory: "/backup", Progress: &progress.Counters{}}
		_, err = backup.Create(f.Context(), f.client, backupOptions)
		f.requireNoError(err)
		target := testcluster.Start(f.T, testcluster.Options{NodeCount: 1}).Connect()
		_, err = backup.Restore(f.Context(), target, backupOptions)
		f.requireNoError(err)
		f.requireBodies(target)
	})
}

func TestFullDiskKeepsTheReplicasAndTheFragments(t *testing.T) {
	runFixture(t, options{nodeCount: 9, diskBytes: 1 << 30}, func(f *fixture) {
		f.putBodies("media/", 12)
		f.setCodingDelay(time.Hour)
		f.cluster.WaitForStatus(time.Minute, func(status *quire.ClusterStatus) bool { return status.Healthy && status.Coding.CodedGroupCount > 0 })
		full := f.cluster.GetDisk(f.selectNonVoters(f.listNodesExcept())[0])
		full.Fill(60 << 20)
		time.Sleep(time.Second)
		f.setCodingDelay(time.Second)
		time.Sleep(4 * scenario.ReadWindow)
		f.waitForCopies(nil, func(c *copies) bool { return len(c.replicas) >= 3 })
		full.Unfill()
		f.waitUntilCoded()

		for _, index := range f.listNodesExcept() {
			f.cluster.GetDisk(index).Fill(60 << 20)
		}
		time.Sleep(time.Second)
		f.setCodingDelay(0)
		time.Sleep(4 * scenario.ReadWindow)
		f.requireBodies(f.client)
		for _, index := range f.listNodesExcept() {
			f.cluster.GetDisk(index).Unfill()
		}
		f.waitUntilDecoded()
	})
}

func TestCodingWaitsForTheEndOfTheUpgrade(t *testing.T) {
	runFixture(t, options{nodeCount: 9, clusterVersion: release.ClusterVersion6}, func(f *fixture) {
		f.putBodies("media/", 2)
		f.requireErrorText(f.configureCluster(quire.ConfigureOptions{CodingDelay: new(time.Second)}), "finalize-upgrade")
		time.Sleep(10 * time.Second)
		for _, index := range f.listNodesExcept() {
			if content := f.readPacks(index, "/blob/fragments"); len(content) > 0 {
				f.Fatalf("node %d has files that release 0.6.0 does not know", index)
			}
		}
		_, err := f.client.FinalizeUpgrade(f.Context())
		f.requireNoError(err)
		f.setCodingDelay(time.Second)
		f.waitUntilCoded()
		f.requireBodies(f.client)
	})
}

// The surviving voters return on images from before the coding began, so the recovered map has no fragment holders.
func TestForcedRecoveryFindsTheFragments(t *testing.T) {
	runFixture(t, options{nodeCount: 14, hasNoZones: true, hasDedicatedVoters: true}, func(f *fixture) {
		f.suspendRepairs()
		f.putBodies("media/", 8)
		time.Sleep(5 * time.Second)
		restoreImages := []func(){f.cluster.SaveImage(0), f.cluster.SaveImage(1), f.cluster.SaveImage(2)}
		f.setCodingDelay(time.Second)
		f.waitUntilCoded()
		f.cluster.CutPower(false, f.listNodesExcept()...)
		for _, restoreImage := range restoreImages {
			restoreImage()
		}
		f.restartNodes(0, 1, 2)
		time.Sleep(scenario.FailoverTimeout)
		admin := f.cluster.Connect(0, 1, 2)
		plan, err := admin.PlanRecovery(f.Context())
		f.requireNoError(err)
		f.requireNoError(admin.ForceRecovery(f.Context(), plan, plan.SilentEndpoints...))
		f.restartNodes(f.listNodesExcept(0, 1, 2, 3, 4)...)
		f.waitUntilDecoded()
		f.requireBodies(admin)
	})
}
