package codingtest

import (
	"errors"
	"flag"
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/palisade-docs/quire"
	"github.com/palisade-docs/quire/internal/testing/chaos"
	"github.com/palisade-docs/quire/internal/testing/scenario"
	"github.com/palisade-docs/quire/internal/testing/testcluster"
)

var (
	firstSeed  = flag.Uint64("coding.seed", 1, "the first seed of TestRandomFaultsDuringConversions")
	seedCount  = flag.Uint64("coding.seed-count", 1, "the number of its seeds")
	roundCount = flag.Int("coding.rounds", 4, "the number of faults for each seed")
)

// Each round writes and deletes bodies, and injects a fault while they are being coded, swept, moved or decoded.
// The recorded load adds large bodies with copies, moves and pins.
func TestRandomFaultsDuringConversions(t *testing.T) {
	t.Parallel()
	for seed := *firstSeed; seed < *firstSeed+*seedCount; seed++ {
		t.Run(fmt.Sprint("seed=", seed), func(t *testing.T) {
			runFixture(t, options{seed: seed}, func(f *fixture) {
				f.cluster.Network.SetDelay(time.Millisecond, 10*time.Millisecond)
				f.setCodingDelay(time.Second)
				recording := scenario.StartRecording(f.T, chaos.Options{
					Config: f.cluster.GetClientConfig(), Prefix: "load/", WorkerCount: 2, Seed: seed, ThinkTime: 10 * scenario.ThinkTime,
					SnapshotWindow: scenario.ConflictWindow, OutcomeRetention: scenario.OutcomeRetention, JournalRetention: scenario.JournalRetention,
				})
				random := rand.New(rand.NewPCG(seed, 0))
				for round := range *roundCount {
					f.runRound(random, round)
				}
				recording.CheckHistory()
				f.setCodingDelay(time.Second)
				f.waitUntilCoded()
				f.cluster.CutPower(false, f.listZone(random.IntN(zoneCount))...)
				f.requireBodies(f.client)
			})
		})
	}
}

func (f *fixture) runRound(random *rand.Rand, round int) {
	victims, zone := random.Perm(f.cluster.GetNodeCount()), f.listZone(random.IntN(zoneCount))
	restoreImage := f.cluster.SaveImage(victims[0])
	f.putBodies(fmt.Sprintf("round%d/", round), 5)
	keys := slices.Sorted(maps.Keys(f.bodies))
	deletedKey := keys[random.IntN(len(keys))]
	_, err := f.client.Delete(f.Context(), deletedKey)
	f.requireNoError(err)
	delete(f.bodies, deletedKey)
	f.setCodingDelay(time.Duration(min(1, random.IntN(4))) * time.Second)
	drainedID := f.findNode(victims[2]).Id
	isDraining := random.IntN(4) == 0 && f.client.DrainNode(f.Context(), drainedID) == nil
	time.Sleep(time.Duration(random.Int64N(int64(4 * time.Second))))

	var down []int
	fault := []string{"outage", "zone", "destruction", "old image", "partition", "damage"}[random.IntN(6)]
	f.Logf("round %d: %s, with the victims %v or the zone %v; draining: %t", round, fault, victims[:2], zone, isDraining)
	switch fault {
	case "outage":
		f.cluster.CutPower(true, victims...)
		f.restartNodes(victims...)
		f.cluster.WaitForStatus(time.Minute, func(status *quire.ClusterStatus) bool { return status.ToleratedFailures >= 0 })
	case "zone":
		down = zone
		f.cluster.CutPower(true, down...)
	case "destruction":
		down = victims[:2]
		f.cluster.WipeDisk(down[0])
		f.cluster.WipeDisk(down[1])
	case "old image":
		down = victims[1:2]
		f.cluster.CutPower(true, down...)
		restoreImage()
		f.restartNodes(victims[0])
	case "partition":
		f.cluster.Partition(zone, f.listNodesExcept(zone...))
	case "damage":
		f.cluster.CutPower(true, victims[:2]...)
		f.damagePacks(random, victims[0])
		f.damagePacks(random, victims[1])
		f.restartNodes(victims[:2]...)
	}
	f.requireBodies(f.client)
	time.Sleep(time.Duration(random.Int64N(int64(2 * repairDelay))))
	f.cluster.Heal()
	f.restartNodes(down...)
	if isDraining {
		f.requireNoError(f.client.CancelDrain(f.Context(), drainedID))
	}
	f.cluster.WaitUntilHealthy(settleTimeout)
	f.requireBodies(f.client)
}

// damagePacks removes some packs of a stopped node. It may also remove an index, and then overwrites bytes of other packs, which the rebuild finds.
func (f *fixture) damagePacks(random *rand.Rand, index int) {
	disk := f.cluster.GetFS(index)
	for _, store := range []string{"/blob/chunks", "/blob/fragments"} {
		removesIndex := random.IntN(2) == 0
		if removesIndex {
			f.requireNoError(disk.RemoveAll(testcluster.DataDirectory + store + "/index"))
		}
		scenario.VisitFiles(disk, testcluster.DataDirectory+store+"/packs", func(path string, size int64) {
			if random.IntN(3) == 0 {
				f.requireNoError(disk.Remove(path))
			} else if removesIndex && size > 0 {
				file, err := disk.OpenReadWrite(path, vfs.WriteCategoryUnspecified)
				f.requireNoError(err)
				_, err = file.WriteAt(make([]byte, 100), random.Int64N(size))
				f.requireNoError(errors.Join(err, file.Sync(), file.Close()))
			}
		})
	}
}
