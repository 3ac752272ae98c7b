package membershiptest

import (
	"errors"
	"path"
	"strings"
	"testing"
	"time"

	"github.com/palisade-docs/quire"
	"github.com/palisade-docs/quire/internal/testing/testcluster"
)

// The log of the image ends with an acknowledged put. The dropped history reclaims its bundle, and has more elections than a node remembers.
func TestOnlyTheOperatorDiscardsACommitThatARewoundReplicaMayHaveApplied(t *testing.T) {
	options := newSeparatedOptions(6)
	options.Init.ConflictWindow, options.Init.ReadWindow = 3*time.Second, 10*time.Minute
	runCluster(t, options, func(t *testing.T, f *fixture) {
		time.Sleep(5 * time.Second)
		f.CutPower(laggingIndex)
		time.Sleep(5 * time.Second)
		client := f.Connect(3)
		f.requireNoError(commitWithID(t.Context(), client, "retained"))
		image := f.CopyDisk(revertedIndex)
		// A write quorum of other nodes has stored the bundle.
		f.requireNoError(image.RemoveAll(path.Join(testcluster.DataDirectory, "blob/batches")))
		// The stopped voter becomes dormant, so another one can restart.
		time.Sleep(70 * time.Second)
		// A start begins a new segment of the bundle log, so the previous one can be reclaimed.
		f.restartNodes(holderIndex, 3, 4, 5)
		for range 36 {
			f.Partition([]int{holderIndex}, []int{revertedIndex})
			time.Sleep(5 * time.Second)
			f.Heal()
			f.retryUntilSuccess(func() error {
				_, err := client.Put(t.Context(), "dropped", nil)
				return err
			})
		}
		f.recoverFromImage(image)
		f.restartNodes(holderIndex, 3, 4, 5)
		time.Sleep(40 * time.Second)
		if _, err := client.Stat(f.t.Context(), "retained"); !errors.Is(err, quire.ErrUnavailable) {
			f.t.Fatalf("Stat returned %v, expected unavailable", err)
		}
		f.requireProblem("unverified-rewind-")
		for index := range 6 {
			f.Stop(index)
			names, err := f.GetFS(index).List(testcluster.DataDirectory)
			f.requireNoError(err)
			for _, name := range names {
				if strings.HasPrefix(name, "unverified-rewind-") {
					f.requireNoError(f.GetFS(index).Remove(path.Join(testcluster.DataDirectory, name)))
				}
			}
			f.Restart(index)
		}
		f.waitUntilSettled(6)
		f.requireObjects()
	})
}
