package indextest

import (
	"errors"
	"fmt"
	"testing"
	"time"

	"github.com/palisade-docs/quire"
	"github.com/palisade-docs/quire/internal/testing/chaos"
)

// getJournalFloor returns the oldest version after which notePrefix can be watched, or 0 if nothing is
// trimmed. Some commit must have written under notePrefix.
func (f *fixture) getJournalFloor() uint64 {
	for _, err := range f.admin.Watch(f.Context(), notePrefix, quire.AfterVersion(1)) {
		if failure, isClientError := errors.AsType[*quire.Error](err); isClientError {
			return failure.OldestVersion
		}
		break
	}
	return 0
}

// The workers stop before the builder does, so that the delete is the first commit that it lacks and
// the journal's floor passes each version separately.
func TestJournalTrimmedAroundDelete(t *testing.T) {
	t.Parallel()
	const commitInterval = 4 * time.Second
	for name, floorOffset := range map[string]int{"before": -1, "at": 0, "after": 1} {
		t.Run(name, func(t *testing.T) {
			runScenario(t, scenarioOptions{}, func(f *fixture) {
				f.load.StopWorkers()
				time.Sleep(commitInterval)
				f.requireTotal(newWordSearch("note"), f.putNotes(notePrefix, "old", 2), 2)
				builder := f.findBuilder(notePrefix)
				f.cluster.Stop(builder)
				time.Sleep(commitInterval)
				deleteVersion := f.commitWrites(newDelete(getNoteKey(notePrefix, 0)))
				for range 2 {
					time.Sleep(commitInterval)
					f.commitWrites(chaos.NewPut(notePrefix+"later", nil))
				}
				floor := deleteVersion + uint64(floorOffset)
				f.waitUntil(fmt.Sprintf("the journals start after version %d", floor), 2*shortRetention, 100*time.Millisecond, func() bool {
					return f.getJournalFloor() == floor
				})
				f.restartNode(builder)
				f.requireTotal(newPathSearch(notePrefix+"0*"), deleteVersion, 1)
				f.requireTotal(newWordSearch("note"), deleteVersion, 1)
				f.Logf("recovery: %s", f.getNotePartition().LastRecovery)
			})
		})
	}
}

// Under load, the builder resumes at three times around the moment at which the delete is trimmed.
func TestBuilderResumesAroundRetention(t *testing.T) {
	runScenario(t, scenarioOptions{thinkTime: 150 * time.Millisecond}, func(f *fixture) {
		for _, margin := range []time.Duration{-2 * time.Second, 2 * time.Second, 8 * time.Second} {
			f.requireTotal(newWordSearch("note"), f.putNotes(notePrefix, "old", 2), 2)
			builder := f.findBuilder(notePrefix)
			f.cluster.Stop(builder)
			deleteVersion := f.commitWrites(newDelete(getNoteKey(notePrefix, 0)))
			time.Sleep(shortRetention + margin)
			f.restartNode(builder)
			f.requireTotal(newPathSearch(notePrefix+"*"), deleteVersion, 1)
			f.requireTotal(newWordSearch("note"), deleteVersion, 1)
			f.Logf("recovery after the retention plus %v: %s", margin, f.getNotePartition().LastRecovery)
		}
	})
}
