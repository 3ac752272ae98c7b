package backup

import (
	"fmt"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/palisade-docs/quire"
	"github.com/palisade-docs/quire/internal/node"
	"github.com/palisade-docs/quire/internal/testing/testcluster"
)

func TestTimeThatAReversedClockStepSkippedSelectsNoState(t *testing.T) {
	for _, hasLaterCommit := range []bool{false, true} {
		t.Run(fmt.Sprint("hasLaterCommit=", hasLaterCommit), func(t *testing.T) {
			t.Parallel()
			synctest.Test(t, func(t *testing.T) {
				var clockOffset atomic.Int64
				cluster := testcluster.Start(t, testcluster.Options{NodeCount: 1, ConfigureNode: func(_ int, config *node.Config) {
					config.Clock = func() time.Time { return time.Now().Add(time.Duration(clockOffset.Load())) }
				}})
				source, options := cluster.Connect(), newKeyedOptions(t, vfs.NewMem())
				requireNoError(t, discardResult(source.SetRetention(t.Context(), "", 72*time.Hour)))
				running := startFollower(t, source, options)
				running.waitUntilCurrent()
				before, earlyTime := putNotes(t, source, "before/", 1).Version, time.Now().Add(time.Second)
				time.Sleep(10 * time.Second)
				clockOffset.Store(int64(24 * time.Hour))
				time.Sleep(10 * time.Second)
				last := putNotes(t, source, "during/", 1).Version
				clockOffset.Store(0)
				if time.Sleep(time.Minute); hasLaterCommit {
					last = putNotes(t, source, "after/", 1).Version
				}
				requireNoError(t, running.stopFollowing())

				options.Time, options.Warn = time.Now(), func(string) {}
				if summary, err := Verify(t.Context(), options); err == nil {
					t.Fatalf("the current time selects version %d, expected a refusal or version %d", summary.Version, last)
				}
				requireError(t, discardResult(Restore(t.Context(), startEmptyCluster(t, 1), options)), quire.ErrInvalidArgument)
				skippedTime := options.Time
				options.Time = time.Time{}
				first, secondOptions := restoreIntoNewCluster(t, options), newKeyedOptions(t, vfs.NewMem())
				requireNoError(t, discardResult(Create(t.Context(), first, secondOptions)))
				for _, restored := range []*quire.Client{first, restoreIntoNewCluster(t, secondOptions)} {
					requireError(t, discardResult(restored.ResolveTime(t.Context(), "during/", skippedTime)), quire.ErrInvalidArgument)
					requireNoError(t, discardResult(restored.ResolveTime(t.Context(), "during/", earlyTime)))
					putNotes(t, restored, "before/", 1)
					requireNoError(t, discardResult(restored.ResolveTime(t.Context(), "before/", skippedTime)))
				}
				for instant, expected := range map[time.Time]quire.Version{earlyTime: before, time.Now().Add(25 * time.Hour): last} {
					options.Time = instant
					if summary, err := Verify(t.Context(), options); err != nil || summary.Version != expected {
						t.Errorf("time %v selects version %d with error %v, expected version %d", instant, summary.Version, err, expected)
					}
				}
			})
		})
	}
}
