package blob

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/palisade-docs/quire/internal/cluster/topology/topologypb"
	"github.com/palisade-docs/quire/internal/storage/throttle"
)

func (f *fixture) restartWithBudget(id uint64, budget throttle.Budget) {
	f.stopNode(id)
	env := f.RestartNode(id, f.getFS(id))
	env.Background = budget
	f.openNode(env)
	f.waitUntilComplete(id)
}

func TestCopyWaitsForTheSharesOfBothNodes(t *testing.T) {
	const totalBytes, copyDuration = 8 << 20, 8 * time.Second
	newShare := func() *throttle.Limiter { return throttle.NewLimiter(totalBytes / copyDuration.Seconds()) }
	for name, test := range map[string]struct {
		isDrain, isSlow bool
		getBudgets      func() (source, target throttle.Budget)
	}{
		"drain from a busy source":     {true, true, func() (source, target throttle.Budget) { source.Repair = newShare(); return }},
		"drain to a busy target":       {true, true, func() (source, target throttle.Budget) { target.Repair = newShare(); return }},
		"drain beside maintenance":     {true, false, func() (source, target throttle.Budget) { target.Maintenance = newShare(); return }},
		"balancing beside maintenance": {false, true, func() (source, target throttle.Budget) { target.Maintenance = newShare(); return }},
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				f := newFixture(t, 2, newGroup(1, 1, 1))
				chunks := f.putChunks(1, 1, 32, totalBytes/32)
				source, target := test.getBudgets()
				f.restartWithBudget(1, source)
				f.restartWithBudget(2, target)
				nextMap := f.changeGroup([]uint64{1}, []uint64{2})
				nextMap.BlobGroups[0].Leaving, nextMap.Nodes[0] = []uint64{1}, &topologypb.Node{Id: 1, IsDraining: test.isDrain}
				f.SetMap(nextMap)
				startTime := time.Now()
				f.waitForLocalChunks(2, chunks)
				if elapsed := time.Since(startTime); (elapsed > copyDuration*3/4) != test.isSlow || elapsed > copyDuration*5/4 {
					t.Errorf("the copy took %v; isSlow is %t, and the share admits it in %v", elapsed, test.isSlow, copyDuration)
				}
			})
		})
	}
}

func TestCopyAndScrubRaiseTheirFloorsToTheTargetDurations(t *testing.T) {
	const totalBytes = 16 << 20
	synctest.Test(t, func(t *testing.T) {
		f := newFixture(t, 2, newGroup(1, 1, 1))
		f.putChunks(1, 1, 64, totalBytes/64)
		copyShare, scrubShare := throttle.NewLimiter(1), throttle.NewLimiter(1)
		f.restartWithBudget(1, throttle.Budget{Scrub: scrubShare})
		f.restartWithBudget(2, throttle.Budget{Repair: copyShare})
		f.SetMap(f.changeGroup([]uint64{1}, []uint64{2}))
		time.Sleep(firstScrubDelay + time.Minute)
		for share, targetDuration := range map[*throttle.Limiter]time.Duration{copyShare: copyTargetDuration, scrubShare: scrubTargetDuration} {
			if ratio := share.GetRate() * targetDuration.Seconds() / totalBytes; ratio < 0.95 || ratio > 1.05 {
				t.Errorf("the rate is %.0f, expected the one that handles %d bytes in %v", share.GetRate(), totalBytes, targetDuration)
			}
		}
	})
}

func TestBusySourceCannotDelayACopyBeyondTheTargetDuration(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const stepCount = 1 << 20
		startTime := time.Now()
		requireNoError(t, paceCopy(t.Context(), nil, copyStep{byteCount: 1 << 20, sourceDelay: time.Hour}, stepCount<<20))
		if elapsed := time.Since(startTime); elapsed == 0 || elapsed > copyTargetDuration/stepCount {
			t.Errorf("one of %d steps waited for %v, expected its part of %v", stepCount, elapsed, copyTargetDuration)
		}
	})
}
