package indextest

import (
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/palisade-docs/quire/internal/cluster/placement"
	"github.com/palisade-docs/quire/internal/cluster/topology/topologypb"
	"github.com/palisade-docs/quire/internal/testing/chaos"
)

const (
	outageNoteCount = 1000
	// maxCommitLatency bounds a commit while indexes recover and no node fails.
	maxCommitLatency = time.Second
	// maxIndexBytes is several times the index of the notes and of the workers' keys.
	maxIndexBytes = 2 << 20
)

// changeNotes overwrites 300 notes, and then deletes one and moves one to another partition.
func (f *fixture) changeNotes() (version uint64) {
	f.putNotes(notePrefix, "new", 300)
	return f.commitWrites(newDelete(getNoteKey(notePrefix, 300)), newMove(getNoteKey(notePrefix, 301), "z-moved"))
}

// requireConvergence requires that the indexes reach version, which follows changeNotes, while
// commits stay fast and the index files stay small.
func (f *fixture) requireConvergence(version uint64) {
	f.waitUntil("the text index is current", convergenceTimeout, 50*time.Millisecond, func() bool {
		start := time.Now()
		if f.commitWrites(chaos.NewPut("z-probe", nil)); time.Since(start) > maxCommitLatency {
			f.Errorf("a commit took %v during the recovery; the limit is %v", time.Since(start), maxCommitLatency)
		}
		partition := f.getPartition(notePrefix)
		return partition.State == "following" && partition.Text != nil && partition.Text.Through >= version
	})
	f.requireTotal(newPathSearch(notePrefix+"*"), version, outageNoteCount-2)
	f.requireTotal(newWordSearch("old"), version, outageNoteCount-301)
	f.requireTotal(newWordSearch("new"), version, 300)
	for index := range f.cluster.GetNodeCount() {
		if byteCount := f.cluster.getIndexBytes(index); byteCount > maxIndexBytes {
			f.Errorf("node %d has %d bytes of index files; the limit is %d", index, byteCount, maxIndexBytes)
		}
	}
}

// beginOutage kills the builder of the notes once it has persisted them, and then changes them.
func (f *fixture) beginOutage() (builder int, changeVersion uint64) {
	builder, _ = f.persistNotes()
	f.killNode(builder)
	return builder, f.changeNotes()
}

// persistNotes writes the notes, and waits until their standby has them.
func (f *fixture) persistNotes() (builder, standby int) {
	version := f.putNotes(notePrefix, "old", outageNoteCount)
	f.requireTotal(newWordSearch("old"), version, outageNoteCount)
	f.waitUntil("the standby has the notes", 5*time.Minute, time.Second, func() bool { return f.getPartition(notePrefix).StandbyVersion > version })
	return f.findBuilder(notePrefix), f.getNodeIndex(f.getPartition(notePrefix).Standby)
}

func TestFifteenMinuteOutage(t *testing.T) {
	runScenario(t, scenarioOptions{thinkTime: 2 * time.Second, journalRetention: 10 * time.Minute}, func(f *fixture) {
		builder, version := f.beginOutage()
		time.Sleep(15 * time.Minute)
		if floor := f.getJournalFloor(); floor < version {
			f.Fatalf("the journals start after version %d, so the absent builder holds back the trimming of version %d", floor, version)
		}
		f.restartNode(builder)
		f.requireConvergence(version)
		partition := f.getNotePartition()
		if f.Logf("recovery: %s, with %d bodies tokenized", partition.LastRecovery, partition.TokenizedCount); partition.LastRecovery == "rebuild" {
			f.Error("the partition was rebuilt although its builder and its standby had a generation")
		}
	})
}

// The recovery after an outage is slowed down, and then interrupted for longer than the retention.
func TestInterruptedRecovery(t *testing.T) {
	t.Parallel()
	for name, interrupt := range map[string]func(f *fixture, builder int){
		"killed": func(f *fixture, builder int) {
			f.cluster.CutPowerPartially(builder)
			f.waitPastRetention()
			f.restartNode(builder)
			builder = f.waitForRecovery(builder)
			f.killNode(builder)
			f.restartNode(builder)
		},
		"stalled": func(f *fixture, builder int) {
			ownClient := f.cluster.Connect(builder)
			f.cluster.Partition([]int{builder}, slices.DeleteFunc([]int{0, 1, 2, 3, 4}, func(index int) bool { return index == builder }))
			f.waitPastRetention()
			status, err := ownClient.GetIndexStatus(f.Context())
			if f.requireNoError(err); status.Partitions[0].Progress == nil {
				f.Errorf("the recovery did not outlast the retention: %+v", status.Partitions[0])
			}
			f.cluster.Heal()
		},
	} {
		t.Run(name, func(t *testing.T) {
			runScenario(t, scenarioOptions{nodeCount: 5, thinkTime: 200 * time.Millisecond}, func(f *fixture) {
				builder, _ := f.beginOutage()
				f.waitPastRetention()
				f.cluster.setReplyDelay(builder, 100*time.Millisecond)
				f.restartNode(builder)
				interrupt(f, f.waitForRecovery(builder))
				for index := range f.cluster.GetNodeCount() {
					f.cluster.setReplyDelay(index, 0)
				}
				f.requireConvergence(f.commitWrites(chaos.NewPut("z-probe", nil)))
			})
		})
	}
}

// waitPastRetention returns when the journals of the notes have lost every commit up to now. It
// waits twice the retention, because a replica can refill its journal from the log for a while longer.
func (f *fixture) waitPastRetention() {
	version := f.commitWrites(chaos.NewPut("z-probe", nil))
	time.Sleep(2 * shortRetention)
	f.waitUntil("the journals are trimmed", convergenceTimeout, time.Second, func() bool { return f.getJournalFloor() >= version })
}

// waitForRecovery returns the node that is comparing or rebuilding the notes. If the partition has
// moved away from formerBuilder, it needs no recovery, so a drop forces one.
func (f *fixture) waitForRecovery(formerBuilder int) (builder int) {
	if builder = f.findBuilder(notePrefix); builder != formerBuilder {
		f.cluster.setReplyDelay(builder, 100*time.Millisecond)
		f.requireNoError(f.admin.DropIndexes(f.Context()))
	}
	f.waitUntil("the recovery is in progress", convergenceTimeout, 20*time.Millisecond, func() bool { return f.getPartition(notePrefix).Progress != nil })
	return builder
}

// planWithoutFailover leaves the partitions of a killed builder where they are.
func planWithoutFailover(input placement.Input) *topologypb.ClusterMap {
	for _, health := range input.Health {
		if !health.IsUp || health.HasBuilderExited {
			return input.Map
		}
	}
	return placement.PlanNextMap(input)
}

func TestRecoveryPaths(t *testing.T) {
	t.Parallel()
	loseNothing := func(int, int) []int { return nil }
	loseBuilder := func(builder, _ int) []int { return []int{builder} }
	loseBoth := func(builder, standby int) []int { return []int{standby, builder} }
	for _, test := range []struct {
		name, expectedRecovery string
		// getLossNodes returns the nodes that lose their index files, given the builder and the standby.
		getLossNodes func(builder, standby int) []int
		// planNextMap is nil for the default planner, which moves the partition to the standby during the outage.
		planNextMap func(placement.Input) *topologypb.ClusterMap
	}{
		{"no loss", "standby", loseNothing, nil},
		{"builder lost", "standby", loseBuilder, nil},
		{"both lost", "rebuild", loseBoth, nil},
		{"no loss without failover", "journal", loseNothing, planWithoutFailover},
		{"builder lost without failover", "standby", loseBuilder, planWithoutFailover},
		{"both lost without failover", "rebuild", loseBoth, planWithoutFailover},
	} {
		t.Run(test.name, func(t *testing.T) {
			runScenario(t, scenarioOptions{thinkTime: 150 * time.Millisecond, planNextMap: test.planNextMap}, func(f *fixture) {
				builder, standby := f.persistNotes()
				deleteFiles := func() {
					for _, index := range test.getLossNodes(builder, standby) {
						f.requireNoError(chaos.DeleteIndexFiles(f.cluster, index, 100, rand.New(rand.NewPCG(0, 0))))
					}
				}
				// The failover can load the standby's files before killNode returns, and the builder writes until then.
				deleteFiles()
				f.killNode(builder)
				deleteFiles()
				version := f.changeNotes()
				if test.planNextMap != nil {
					f.restartNode(builder)
				}
				f.requireConvergence(version)
				partition := f.getNotePartition()
				if isIncremental := partition.TokenizedCount < outageNoteCount-2; partition.LastRecovery != test.expectedRecovery || isIncremental == (test.expectedRecovery == "rebuild") {
					f.Errorf("the recovery was %q, and tokenized %d bodies", partition.LastRecovery, partition.TokenizedCount)
				}
				if test.planNextMap == nil {
					f.restartNode(builder)
					f.requireConvergence(f.commitWrites(chaos.NewPut("z-probe", nil)))
				}
			})
		})
	}
}

func TestOldGenerationAnswersDuringRebuild(t *testing.T) {
	runScenario(t, scenarioOptions{nodeCount: 5}, func(f *fixture) {
		version := f.putNotes(notePrefix, "old", outageNoteCount)
		search := newWordSearch("old")
		search.Scope = notePrefix
		f.requireTotal(search, version, outageNoteCount)
		builder := f.findBuilder(notePrefix)
		searcher := f.connectClient((builder + 1) % f.cluster.GetNodeCount())
		f.cluster.setReplyDelay(builder, 50*time.Millisecond)
		f.requireNoError(f.admin.RebuildIndexes(f.Context()))
		answerCount := 0
		f.waitUntil("the rebuild has ended", convergenceTimeout, time.Millisecond, func() bool {
			if reply := searcher.Search(f.Context(), search, time.Millisecond, nil); reply.Error != "" {
				f.Fatalf("a search failed during the rebuild with %s: %s", reply.Error, reply.Message)
			}
			answerCount++
			return f.getPartition(notePrefix).State == "following"
		})
		if f.cluster.setReplyDelay(builder, 0); answerCount < 2 {
			f.Error("no search ran during the rebuild")
		}
	})
}
