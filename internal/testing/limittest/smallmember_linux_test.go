//go:build !race

package limittest

import (
	"fmt"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/palisade-docs/quire/internal/base/errcode"
	"github.com/palisade-docs/quire/internal/base/keyspace"
	"github.com/palisade-docs/quire/internal/rpc/api"
)

func TestSmallMemberStaysWithinItsMemory(t *testing.T) {
	t.Setenv(memoryVariablePrefix+"node-1", "65536")
	t.Setenv(memoryVariablePrefix+"node-2", "65536")
	t.Setenv(memoryVariablePrefix+"node-3", "512")
	f := startFixture(t, 3)
	heavy := f.newTenant("heavy")
	metadata := map[string]string{"name": strings.Repeat("m", keyspace.MaxMetadataBytes-100)}
	commitPuts := func(index, putCount int) error {
		return discardResult(api.CommitBulk.Call(t.Context(), heavy.peer, newPuts(fmt.Sprint("heavy/", index, "/"), putCount, nil, metadata)))
	}
	// The gateway learns the limit from a heartbeat.
	for deadline := time.Now().Add(time.Minute); ; time.Sleep(200 * time.Millisecond) {
		if err := commitPuts(0, 2200); errcode.Has(err, errcode.TooLarge) && strings.Contains(err.Error(), "of its 512 MiB") {
			break
		} else if time.Now().After(deadline) {
			t.Fatalf("a commit of 18 MB returned %v, expected too_large", err)
		}
	}
	var committedCount atomic.Int64
	for index, putCount := range []int{8000, 8000, 8000, 8000, 1900, 1900, 1900, 1900} {
		var callers sync.WaitGroup
		for range 4 {
			callers.Go(func() {
				if commitPuts(index, putCount) == nil {
					committedCount.Add(1)
				}
			})
		}
		callers.Wait()
		peakMiB := f.takePeakMiB(f.cluster.GetNodes()[2].PID)
		if t.Logf("%d commits, peak of %d MiB", committedCount.Load(), peakMiB); peakMiB > 512 {
			t.Fatalf("the member with 512 MiB used %d MiB", peakMiB)
		}
	}
	if committedCount.Load() == 0 {
		t.Error("no commit of 15 MB succeeded")
	}
}
