package membershiptest

import (
	"errors"
	"path"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/palisade-docs/quire/internal/storage/durable"
	"github.com/palisade-docs/quire/internal/testing/testcluster"
)

// resumeWithoutTheLongestLog resumes three voters without their former leader, whose log ends with an uncommitted put, and returns its index.
func (f *fixture) resumeWithoutTheLongestLog() int {
	leader := f.stopVotersWithLongerLeaderLog(f.Connect(3))
	f.restartNodes((leader+1)%3, (leader+2)%3)
	time.Sleep(returnTimeout)
	f.requireNoError(f.resumeCluster(3))
	f.requireCommit(f.Connect(3))
	return leader
}

// listHistoryCopies returns the names of the complete and partial dropped histories of the node at index.
func (f *fixture) listHistoryCopies(index int) []string {
	names, err := f.GetFS(index).List(testcluster.DataDirectory)
	f.requireNoError(err)
	return slices.DeleteFunc(names, func(name string) bool { return !strings.HasPrefix(name, "dropped-history") })
}

func TestPurgeErasesTheCopyOfAnUncommittedTail(t *testing.T) {
	runCluster(t, newSeparatedOptions(6), func(t *testing.T, f *fixture) {
		leader := f.resumeWithoutTheLongestLog()
		f.Restart(leader)
		f.waitUntilSettled(6)
		const erasureDelay = 5*time.Minute + 10*time.Second
		if time.Sleep(erasureDelay); f.findHistoryCopy(leader, true) == "" {
			t.Fatalf("node %d has no dropped history before a purge, expected one", leader)
		}
		_, err := f.Connect().Purge(t.Context(), "a/")
		f.requireNoError(err)
		if time.Sleep(erasureDelay); len(f.listHistoryCopies(leader)) > 0 {
			t.Errorf("node %d keeps %q after a purge, expected no copy", leader, f.listHistoryCopies(leader))
		}
	})
}

func TestVoterWithoutRoomForACopyRejoinsAfterAResumption(t *testing.T) {
	runClusterWithDiskFaults(t, 64<<20, newSeparatedOptions(6), func(t *testing.T, f *fixture) {
		leader := f.FindLeader()
		// The file makes the voter's directory larger than the free space.
		f.writeZeros(leader, path.Join(testcluster.DataDirectory, "voter", "padding"), 16<<20)
		f.faults.GetDisk(leader).Fill(12 << 20)
		f.Restart(f.resumeWithoutTheLongestLog())
		f.waitUntilSettled(6)
		if names := f.listHistoryCopies(leader); len(names) > 0 {
			t.Errorf("node %d has %q, expected no copy", leader, names)
		}
		if count := f.faults.GetLog(leader).CountText("rejoining without a copy"); count != 1 {
			t.Errorf("node %d has logged %d skipped copies, expected 1", leader, count)
		}
		f.requireObjects()
	})
}

func (f *fixture) writeZeros(index int, filePath string, byteCount int) {
	file, err := f.GetFS(index).Create(filePath, "")
	f.requireNoError(err)
	_, err = file.Write(make([]byte, byteCount))
	f.requireNoError(errors.Join(err, file.Sync(), file.Close(), durable.SyncDirectory(f.GetFS(index), path.Dir(filePath))))
}
