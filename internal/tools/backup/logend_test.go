package backup

import (
	"fmt"
	"testing"
	"testing/synctest"
	"time"
)

func TestLossOfTheLastSegmentsIsDamage(t *testing.T) {
	for _, isStopped := range []bool{false, true} {
		t.Run(fmt.Sprint("stopped=", isStopped), func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				source, files, _ := createSmallBackup(t)
				running := startFollower(t, source, newOptions(files.fs))
				requireNoError(t, discardResult(source.Put(t.Context(), "kept", nil)))
				running.waitUntilCurrent()
				requireNoError(t, discardResult(source.Put(t.Context(), "lost", nil)))
				if isStopped {
					requireNoError(t, running.stopFollowing())
				} else {
					time.Sleep(3 * segmentInterval)
				}
				segments, err := files.listSegments()
				requireNoError(t, err)
				last := segments[len(segments)-1]
				requireNoError(t, files.Remove(last.formatName()))

				requireError(t, discardResult(Verify(t.Context(), newOptions(files.fs))), ErrDamaged)
				requireError(t, discardResult(verifyTime(t, files.fs, time.Now())), ErrDamaged)
				requireError(t, discardResult(Restore(t.Context(), startEmptyCluster(t, 1), newOptions(files.fs))), ErrDamaged)
				requireNoError(t, verifyVersion(t, files.fs, last.after))

				if isStopped {
					instant := time.Now()
					time.Sleep(time.Second)
					requireNoError(t, discardResult(source.Put(t.Context(), "later", nil)))
					requireNoError(t, discardResult(Create(t.Context(), source, newUpdateOptions(files.fs))))
					requireError(t, discardResult(verifyTime(t, files.fs, instant)), ErrDamaged)
					return
				}
				// The next follower saves the lost commits again.
				requireNoError(t, running.stopFollowing())
				requireNoError(t, startFollower(t, source, newOptions(files.fs)).stopFollowing())
				if summary, err := Verify(t.Context(), newOptions(files.fs)); err != nil || summary.Version < last.through {
					t.Fatalf("verified version %d with error %v, expected at least %d", summary.Version, err, last.through)
				}
			})
		})
	}
}
