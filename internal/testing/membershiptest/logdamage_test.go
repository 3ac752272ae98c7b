package membershiptest

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"path"
	"strings"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/palisade-docs/quire"
	"github.com/palisade-docs/quire/internal/testing/knownissue"
	"github.com/palisade-docs/quire/internal/testing/scenario"
	"github.com/palisade-docs/quire/internal/testing/testcluster"
)

// flipRaftLogBit damages the first occurrence of text in the Raft log of a stopped node.
func (f *fixture) flipRaftLogBit(index int, text string) {
	f.t.Helper()
	f.flipVoterFileBit(index, "voter/log/log/", text)
}

// flipVoterFileBit damages the first occurrence of text in the files of a stopped node whose paths contain pathPart.
func (f *fixture) flipVoterFileBit(index int, pathPart, text string) {
	f.t.Helper()
	isFlipped := false
	scenario.VisitFiles(f.GetFS(index), path.Join(testcluster.DataDirectory, "voter"), func(name string, _ int64) {
		if !strings.Contains(name, pathPart) {
			return
		}
		file, err := f.GetFS(index).OpenReadWrite(name, vfs.WriteCategoryUnspecified)
		f.requireNoError(err)
		content, err := io.ReadAll(file)
		f.requireNoError(err)
		if offset := bytes.Index(content, []byte(text)); offset >= 0 && !isFlipped {
			_, err = file.WriteAt([]byte{content[offset] ^ 1}, int64(offset))
			isFlipped = true
		}
		f.requireNoError(errors.Join(err, file.Sync(), file.Close()))
	})
	if !isFlipped {
		f.t.Fatalf("the files %s* of node %d do not contain %q", pathPart, index, text)
	}
}

// Every record keeps an intact copy.
func TestVotersRepairDifferentDamagedRecords(t *testing.T) {
	t.Parallel()
	for name, test := range map[string]struct {
		// damagedRecords has the numbers of the damaged records of each voter.
		damagedRecords [][]int
		// lastVoterRecordCount is the number of records after which the last voter stops.
		lastVoterRecordCount int
	}{
		"two voters":           {[][]int{{5}, {15}}, 20},
		"all voters":           {[][]int{{5}, {15}, {10}}, 20},
		"lagging intact voter": {[][]int{{5, 13}, {9, 17}}, 2},
	} {
		t.Run(name, func(t *testing.T) {
			runCluster(t, testcluster.Options{NodeCount: 3}, func(t *testing.T, f *fixture) {
				formatKey := func(number int) string { return fmt.Sprintf("record-%02d", number) }
				client := f.Connect(0, 1)
				for number := range 20 {
					f.bodies[formatKey(number)] = []byte("body")
					_, err := client.Put(t.Context(), formatKey(number), []byte("body"))
					if f.requireNoError(err); number+1 == test.lastVoterRecordCount {
						time.Sleep(2 * time.Second)
						f.Stop(2)
					}
				}
				f.Stop(0)
				f.Stop(1)
				for index, numbers := range test.damagedRecords {
					for _, number := range numbers {
						f.flipRaftLogBit(index, formatKey(number))
					}
				}
				f.restartNodes(0, 1, 2)
				f.requireCommit(client)
				f.requireObjects()
				f.CutPower(0, 1, 2)
				f.restartNodes(0, 1, 2)
				f.waitUntilSettled(3)
				f.requireObjects()
			})
		})
	}
}

// readAfterDamageAndOldImage commits "marker-key" and laterCount further objects on two voters. The leader then restarts
// with that record damaged, and the other voter on an earlier image. It returns the error of a read of the key.
func (f *fixture) readAfterDamageAndOldImage(laterCount int, isImageDamaged bool) error {
	indexes := f.listLeaderFirst()
	putKey := func(key string) {
		_, err := f.Connect(indexes[0]).Put(f.t.Context(), key, nil)
		f.requireNoError(err)
	}
	putKey("early-key")
	f.putObjects(3)
	time.Sleep(time.Second)
	image := f.CopyDisk(indexes[1])
	f.Kill(indexes[2])
	putKey("marker-key")
	f.putObjects(laterCount)
	f.CutPower(indexes[:2]...)
	f.ReplaceDisk(indexes[1], image)
	if f.flipRaftLogBit(indexes[0], "marker-key"); isImageDamaged {
		f.flipRaftLogBit(indexes[1], "early-key")
	}
	f.restartNodes(indexes...)
	time.Sleep(20 * time.Second)
	_, err := f.Connect().Stat(f.t.Context(), "marker-key")
	return err
}

func TestDamagedLogAndOldImageElectNoLeader(t *testing.T) {
	t.Parallel()
	for _, isImageDamaged := range []bool{false, true} {
		t.Run(fmt.Sprint("damaged_image=", isImageDamaged), func(t *testing.T) {
			runCluster(t, testcluster.Options{NodeCount: 3}, func(t *testing.T, f *fixture) {
				if err := f.readAfterDamageAndOldImage(5, isImageDamaged); !errors.Is(err, quire.ErrUnavailable) {
					t.Errorf("a read returned %v, expected unavailable", err)
				}
			})
		})
	}
}

// The tail marker repairs the record, unless another batch has followed it.
func TestDamagedLastCommitAndOldImageGiveNoWrongAnswer(t *testing.T) {
	runCluster(t, testcluster.Options{NodeCount: 3}, func(t *testing.T, f *fixture) {
		if err := f.readAfterDamageAndOldImage(0, false); err != nil && !errors.Is(err, quire.ErrUnavailable) {
			t.Errorf("a read returned %v, expected the object or unavailable", err)
		}
	})
}

// readAfterDamagedBatchAndMarker commits "marker-key" on two voters, and damages that batch and its tail marker on the leader.
// With isOtherReverted, the other voter restarts on an earlier image. It returns the error of a read of the key.
func (f *fixture) readAfterDamagedBatchAndMarker(isOtherReverted bool) error {
	time.Sleep(2 * time.Second)
	leader, client := f.FindLeader(), f.Connect(3)
	other := (leader + 1) % 3
	image := f.CopyDisk(other)
	f.Kill((leader + 2) % 3)
	_, err := client.Put(f.t.Context(), "marker-key", nil)
	f.requireNoError(err)
	f.CutPower(0, 1, 2, 3, 4, 5)
	f.flipRaftLogBit(leader, "marker-key")
	if f.flipVoterFileBit(leader, "voter/log.tail", "marker-key"); isOtherReverted {
		f.ReplaceDisk(other, image)
	}
	f.restartNodes(0, 1, 2, 3, 4, 5)
	time.Sleep(20 * time.Second)
	_, err = client.Stat(f.t.Context(), "marker-key")
	return err
}

func TestDamagedLastBatchAndMarkerLoseNoCommit(t *testing.T) {
	runCluster(t, newSeparatedOptions(6), func(_ *testing.T, f *fixture) { f.requireNoError(f.readAfterDamagedBatchAndMarker(false)) })
}

func TestDamagedLastBatchAndMarkerAndOldImageGiveNoWrongAnswer(t *testing.T) {
	runCluster(t, newSeparatedOptions(6), func(t *testing.T, f *fixture) {
		if err := f.readAfterDamagedBatchAndMarker(true); err != nil && !errors.Is(err, quire.ErrUnavailable) {
			t.Errorf("a read returned %v, expected the object or unavailable", err)
		}
	})
}

func TestForcedRecoveryKeepsCommitsThatADamagedLogProves(t *testing.T) {
	runCluster(t, testcluster.Options{NodeCount: 3}, func(t *testing.T, f *fixture) {
		indexes := f.listLeaderFirst()
		_ = f.readAfterDamageAndOldImage(5, false)
		admin := f.Connect(indexes[2])
		for _, expected := range []string{"start it on its current disk", "on their current disks"} {
			plan, err := admin.PlanRecovery(t.Context())
			f.requireNoError(err)
			f.requireRefusal(admin.ForceRecovery(t.Context(), plan, plan.SilentEndpoints...), expected)
			f.Kill(indexes[1])
			time.Sleep(5 * time.Second)
		}
	})
}

// The disks equal those after a commit whose other copy an old image has replaced.
func TestForcedRecoveryDropsADamagedUncommittedEntry(t *testing.T) {
	options := testcluster.Options{NodeCount: 6, Init: quire.InitOptions{FaultTolerance: new(1)}, ConfigureNode: assignRoles("voter", "voter", "voter", "storage", "storage", "storage")}
	runCluster(t, options, func(t *testing.T, f *fixture) {
		leader, client := f.FindLeader(), f.Connect(3)
		f.requireCommit(client)
		f.Partition([]int{leader}, []int{(leader + 1) % 3, (leader + 2) % 3})
		ctx, cancel := context.WithTimeout(t.Context(), 100*time.Millisecond)
		defer cancel()
		if _, err := client.Put(ctx, "marker-key", nil); err == nil {
			t.Fatal("a leader without a quorum acknowledged a put")
		}
		// The restart closes the segment, so the damage does not look like a torn write.
		f.CutPower(0, 1, 2)
		f.Restart(leader)
		time.Sleep(time.Second)
		f.CutPower(leader)
		f.Heal()
		f.flipRaftLogBit(leader, "marker-key")
		f.restartNodes(0, 1, 2)
		f.forceRecovery(leader)
		f.requireCommit(client)
		f.waitUntilSettled(6)
		f.CutPower(0, 1, 2)
		f.restartNodes(0, 1, 2)
		f.requireCommit(client)
		f.requireObjects()
	})
}

func TestMissingVoterDirectoryCountsAsDamage(t *testing.T) {
	runCluster(t, testcluster.Options{NodeCount: 3}, func(t *testing.T, f *fixture) {
		indexes := f.listLeaderFirst()
		time.Sleep(time.Second)
		image, client := f.CopyDisk(indexes[1]), f.Connect()
		f.Kill(indexes[2])
		_, err := client.Put(t.Context(), "marker-key", nil)
		f.requireNoError(err)
		f.CutPower(indexes[:2]...)
		currentDisk := f.CopyDisk(indexes[1])
		f.ReplaceDisk(indexes[1], image)
		f.requireNoError(f.GetFS(indexes[0]).RemoveAll(path.Join(testcluster.DataDirectory, "voter")))
		f.restartNodes(indexes...)
		time.Sleep(20 * time.Second)
		if plan, err := client.PlanRecovery(t.Context()); err != nil || plan.Leader != 0 {
			t.Fatalf("PlanRecovery returned %+v and error %v, expected no leader", plan, err)
		}
		f.ReplaceDisk(indexes[1], currentDisk)
		f.Restart(indexes[1])
		f.forceRecovery(indexes[1])
		f.waitUntilSettled(3)
		_, err = client.Stat(t.Context(), "marker-key")
		f.requireNoError(err)
	})
}

func TestLongestLogWithIntactRecordsNeedsNoForcedRecovery(t *testing.T) {
	t.Parallel()
	t.Run("metadata", func(t *testing.T) {
		checkRestartWithDamagedLongestLog(t, func(f *fixture, leader int) { f.removeRaftFiles(leader, "metadata") })
	})
	t.Run("checkpoint", func(t *testing.T) {
		checkRestartWithDamagedLongestLog(t, func(f *fixture, leader int) {
			f.requireNoError(f.GetFS(leader).RemoveAll(path.Join(testcluster.DataDirectory, "voter/state")))
		})
	})
	t.Run("header", func(t *testing.T) {
		checkRestartWithDamagedLongestLog(t, func(f *fixture, leader int) { f.flipRaftLogBit(leader, "QWAL") })
	})
}

func TestKnownIssueDamagedVoterWithTheLongestLogLeavesNoLeader(t *testing.T) {
	knownissue.ExpectFailure(t, "may have had entries that no other voter has")
	checkRestartWithDamagedLongestLog(t, func(f *fixture, leader int) { f.removeRaftFiles(leader, "metadata", "metadata.copy") })
}

func TestKnownIssueVoterWithoutTailMarkersLeavesNoLeader(t *testing.T) {
	knownissue.ExpectFailure(t, "may have had entries that no other voter has")
	checkRestartWithDamagedLongestLog(t, func(f *fixture, leader int) { f.removeRaftFiles((leader+1)%3, "../log.tail0", "../log.tail1") })
}

func TestKnownIssueVoterWithDamagedUnsharedRecordsLeavesNoLeader(t *testing.T) {
	knownissue.ExpectFailure(t, "may have had entries that no other voter has")
	checkRestartWithDamagedLongestLog(t, func(f *fixture, leader int) {
		// The restart closes the segment, so the damage does not look like a torn write.
		f.Restart(leader)
		time.Sleep(time.Second)
		f.CutPower(leader)
		f.flipRaftLogBit(leader, "unacknowledged")
	})
}

func TestFullVoterWithTheLongestLogBlocksNoElection(t *testing.T) {
	runClusterWithDiskFaults(t, 256<<20, newSeparatedOptions(6), func(t *testing.T, f *fixture) {
		client := f.Connect(3)
		time.Sleep(3 * time.Second)
		leader := f.stopVotersWithLongerLeaderLog(client)
		f.requireNoError(f.GetFS(leader).RemoveAll(path.Join(testcluster.DataDirectory, "ballast")))
		f.faults.GetDisk(leader).Fill(0)
		f.restartNodes(0, 1, 2)
		for range 2000 {
			f.faults.GetDisk(leader).Fill(0)
			time.Sleep(10 * time.Millisecond)
		}
		err := f.putObject(client)
		f.faults.GetDisk(leader).Unfill()
		time.Sleep(20 * time.Second)
		if f.requireCommit(client); err != nil {
			t.Fatalf("a put fails beside the full voter: %v", err)
		}
	})
}

func (f *fixture) removeRaftFiles(index int, names ...string) {
	for _, name := range names {
		f.requireNoError(f.GetFS(index).Remove(path.Join(testcluster.DataDirectory, "voter/log", name)))
	}
}

// checkRestartWithDamagedLongestLog calls damageFiles while all voters are stopped, and only the leader has its last entry.
func checkRestartWithDamagedLongestLog(t *testing.T, damageFiles func(f *fixture, leader int)) {
	runCluster(t, newSeparatedOptions(6), func(_ *testing.T, f *fixture) {
		client := f.Connect(3)
		// The voters compact their logs meanwhile.
		for range 12 {
			f.requireCommit(client)
			time.Sleep(10 * time.Second)
		}
		damageFiles(f, f.stopVotersWithLongerLeaderLog(client))
		f.restartNodes(0, 1, 2)
		f.requireCommit(client)
		f.waitUntilSettled(6)
		f.requireObjects()
	})
}

// stopVotersWithLongerLeaderLog cuts the power of three voters while only the leader has its last entry, and returns the leader's index.
func (f *fixture) stopVotersWithLongerLeaderLog(client *quire.Client) int {
	leader := f.FindLeader()
	f.requireCommit(client)
	f.Partition([]int{leader}, []int{(leader + 1) % 3, (leader + 2) % 3})
	ctx, cancel := context.WithTimeout(f.t.Context(), 100*time.Millisecond)
	defer cancel()
	_, _ = client.Put(ctx, "unacknowledged", nil) // Only the leader appends it.
	f.CutPower(0, 1, 2)
	f.Heal()
	return leader
}
